/*
 * Who goes first on one wallet, as in commit/src/leader/escrow/precedence.rs. It is about progress: limits.pml,
 * terms.pml and holds.pml have the safety of the rulings.
 *
 * The wallet has a cap and no overdraft. One old step waits: a credit or a debit of 2, or a freeze. It is tried once in
 * each round, just after a younger step. Those come without end, and each stays undecided for up to two rounds, so
 * that there need never be a gap. They are credits, debits and chargebacks of 1, and changes that freeze or unfreeze
 * the debits. Each may commit or abort. A credit or a debit of 1 may also be stuck for good, from any round on.
 * Left out: how a claim is found to be stuck, a second waiter, holds, and limits on debits, which are judged as the cap is.
 */

#define CAP 4
#define ROUNDS_MAX 4

mtype = { none, credit, debit, chargeback, change, freeze, fits, fails, doubt };
/* The claims of the last two rounds, newest first, and whether each was made since the waiter's turn began. */
mtype claim[2] = none, stuck = none, waiter, step;
bool is_later[2], is_frozen, has_turn;
short balance;
byte rounds;

#define count(kind) ((claim[0] == kind) + (claim[1] == kind))
#define later(kind) ((claim[0] == kind && is_later[0]) + (claim[1] == kind && is_later[1]))
#define credits (count(credit) + (stuck == credit))
#define ordinary_debits (count(debit) + (stuck == debit))
#define debits (ordinary_debits + count(chargeback))
#define is_changing (count(change) > 0)

/* By the best and worst endings of claims with these sums. */
#define of_credit(amount, in, out) (balance + amount + (in) <= CAP -> fits : (balance + amount - (out) > CAP -> fails : doubt))
#define of_funds(amount, in, out) (balance - (out) >= amount -> fits : (balance + (in) < amount -> fails : doubt))
/* An undecided change leaves a debit in doubt, unless it fails under both terms. */
#define of_debit(amount, in, out) (is_changing -> (of_funds(amount, in, out) == fails -> fails : doubt) \
    : (is_frozen -> fails : of_funds(amount, in, out)))
#define of_freeze (ordinary_debits > 0 || is_changing -> doubt : fits)
#define ruling (waiter == credit -> of_credit(2, credits, debits) : (waiter == debit -> of_debit(2, credits, debits) : of_freeze))

#define by_stuck_alone (waiter == credit -> of_credit(2, stuck == credit, stuck == debit) \
    : (waiter == debit -> of_funds(2, stuck == credit, stuck == debit) : (stuck == debit -> doubt : fits)))
#define is_stuck (by_stuck_alone == doubt)

/* The sums of the stuck claim, those that were made since the turn began, and the step. */
#ifdef COUNTS_ONE_STEP
#define along(kind) ((stuck == kind) + (step == kind))
#else
#define along(kind) ((stuck == kind) + later(kind) + (step == kind))
#endif
#ifdef HOLDS_ALL_BEHIND_A_CREDIT
#define tips_credit true
#else
#ifdef COUNTS_ONE_SIDE
#define tips_credit (step == credit -> of_credit(2, along(credit), stuck == debit) == doubt \
    : of_credit(2, stuck == credit, along(debit) + along(chargeback)) == doubt)
#else
#define tips_credit (step != change && of_credit(2, along(credit), along(debit) + along(chargeback)) == doubt)
#endif
#endif
#ifdef CHARGEBACKS_PASS
#define tips_debit (step != chargeback)
#else
#ifdef CHANGES_PASS
#define tips_debit (step != change)
#else
#define tips_debit true
#endif
#endif
#ifdef FREEZE_WAITS_FOR_ITS_TURN
#define is_forbidden (has_turn && !is_stuck && (step == debit || step == change))
#else
#define is_forbidden (step == debit || step == change)
#endif
#ifdef HOLDS_BESIDE_STUCK
#define is_useful has_turn
#else
#define is_useful (has_turn && !is_stuck)
#endif
#define is_put_off (waiter == freeze -> is_forbidden : is_useful && (waiter == credit -> tips_credit : tips_debit))

#define may_claim (step == credit && of_credit(1, credits, debits) == fits \
    || step == debit && of_debit(1, credits, debits) == fits \
    || step == chargeback && balance - debits > -2 && (ordinary_debits == 0 || of_funds(1, credits, debits) == fits) \
    || step == change && !is_changing && (is_frozen || ordinary_debits == 0))

inline end(at) {
    if
    :: claim[at] == credit -> balance++
    :: claim[at] == debit || claim[at] == chargeback -> balance--
    :: claim[at] == change -> is_frozen = !is_frozen
    :: true
    fi;
    claim[at] = none;
    is_later[at] = false
}

active proctype wallet() {
    atomic {
        select (balance : 0 .. CAP);
        if :: waiter = credit :: waiter = debit :: waiter = freeze fi;
        if :: claim[0] = credit :: claim[0] = debit :: claim[0] = chargeback :: claim[0] = change fi;
        if :: balance < CAP && balance > 0 :: else -> claim[0] = chargeback fi
    }
    do
    :: atomic {
        end(1);
        if
        :: end(0)
        :: stuck == none && (claim[0] == credit || claim[0] == debit) -> stuck = claim[0]; rounds = 0
        :: claim[1] = claim[0]; is_later[1] = is_later[0]
        fi;
        claim[0] = none;
        is_later[0] = false;
        if :: step = credit :: step = debit :: step = chargeback :: step = change fi;
        if
        :: may_claim && !is_put_off ->
            /* No younger debit passes a freeze, even one that waits for a stopped group. */
            assert(waiter != freeze || step != debit);
            claim[0] = step;
            is_later[0] = has_turn
        :: may_claim && is_put_off && waiter != freeze ->
            /* Nobody is held up for a step that waits for a stopped group. */
            assert(!is_stuck);
            /* Nor for a credit that would fit, even if all that came after it were to commit. */
            assert(waiter != credit || of_credit(2, (stuck == credit) + later(credit) + (step == credit), 0) != fits)
        :: else
        fi;
        step = none;
        if
        :: ruling != doubt -> break
        :: ruling == doubt && is_stuck -> rounds = 0; has_turn = false; is_later[0] = false; is_later[1] = false
        :: else ->
#ifndef NO_TURNS
            has_turn = true;
#endif
            /* Unless it depends on a stopped group, it is decided within a few rounds. */
            rounds++;
            assert(rounds <= ROUNDS_MAX)
        fi
    }
    od
}
