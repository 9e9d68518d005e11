/*
 * Debits that ride on undecided credits, on one wallet.
 *
 * commit.pml shows that an attempt has one ending, which every leader finds. That is taken as given
 * here: an attempt may end either way at any time, and commit well above its stamp. What is left is
 * the money. The log says which credits a rider rides on, and only its leader knows for how much.
 *
 * Left out: declines, and waiting, which here is simply a step that is not enabled yet.
 *
 * With CIRCLE it is the other half instead: that riders on two wallets do come to an ending.
 */

#ifndef CIRCLE

#define CREDITS 2
#define DEBITS 3
#define OPENING 1
#define LATE 3

mtype = { open, committed, aborted };
typedef Credit { mtype state; byte amount; byte at; byte spare }
typedef Debit { mtype state; byte amount; byte at; bool rides[CREDITS]; byte loan[CREDITS] }
Credit credit[CREDITS];
Debit debit[DEBITS];
short balance = OPENING;
byte floor, claimed;

hidden byte i, j;
hidden short unclaimed, lendable, lacking, sum;

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#ifdef OBEYS_ANY_COMMIT
/* After a write-off, one owner may call a credit aborted and another its rider committed. */
#define covered(d, c) (credit[c].state != open || !debit[d].rides[c])
#elif defined(COMMIT_BEFORE_CREDIT)
#define covered(d, c) (credit[c].state != aborted || !debit[d].rides[c])
#else
#define covered(d, c) (credit[c].state == committed || !debit[d].rides[c])
#endif

/* P5: no debit overdraws, even if it is the last debit at its timestamp and ahead of every credit. */
inline replay() {
    for (i : 0 .. DEBITS - 1) {
        sum = OPENING;
        for (j : 0 .. CREDITS - 1) {
            sum = sum + (credit[j].state == committed && credit[j].at < debit[i].at -> credit[j].amount : 0)
        }
        for (j : 0 .. DEBITS - 1) {
            sum = sum - (debit[j].state == committed && debit[j].at <= debit[i].at -> debit[j].amount : 0)
        }
        assert(debit[i].state != committed || sum >= 0)
    }
    skip /* Spin allows no jump out of a d_step, and the end of a loop is one. */
}

inline end_loans_of_credit(which) {
    credit[which].spare = 0;
    for (i : 0 .. DEBITS - 1) { debit[i].loan[which] = 0 }
    skip
}

inline claim_leg(wanted) {
    unclaimed = balance; lendable = 0;
    for (i : 0 .. DEBITS - 1) {
        unclaimed = unclaimed - (debit[i].state == open -> debit[i].amount : 0);
        for (j : 0 .. CREDITS - 1) { unclaimed = unclaimed + debit[i].loan[j] }
    }
    for (j : 0 .. CREDITS - 1) { lendable = lendable + credit[j].spare }
    if
    :: unclaimed + lendable >= wanted ->
#ifdef BORROW_FOR_OTHERS
        lacking = max(0, wanted - unclaimed);
#else
        sum = max(0, unclaimed);
        lacking = max(0, wanted - sum);
#endif
        for (j : 0 .. CREDITS - 1) {
            sum = min(lacking, credit[j].spare);
            debit[claimed].loan[j] = sum; debit[claimed].rides[j] = sum > 0;
            credit[j].spare = credit[j].spare - sum; lacking = lacking - sum
        }
        floor++;
        debit[claimed].state = open; debit[claimed].amount = wanted; debit[claimed].at = floor;
        claimed++
    :: else
    fi
}

inline commit_credit(it, delay) {
    credit[it].state = committed; credit[it].at = credit[it].at + delay;
    floor = max(floor, credit[it].at); balance = balance + credit[it].amount;
    end_loans_of_credit(it)
}

inline commit_debit(it, delay) {
    debit[it].at = debit[it].at + delay;
#ifndef RIDER_KEEPS_ITS_STAMP
    for (j : 0 .. CREDITS - 1) { sum = (debit[it].rides[j] -> credit[j].at + 1 : 0); debit[it].at = max(debit[it].at, sum) }
#endif
    debit[it].state = committed; floor = max(floor, debit[it].at); balance = balance - debit[it].amount;
    replay()
}

proctype life_of_credit(byte c) {
    d_step { floor++; credit[c].state = open; credit[c].amount = 2 + c; credit[c].spare = 2 + c; credit[c].at = floor }
    if
    :: d_step { commit_credit(c, 0) }
    :: d_step { commit_credit(c, LATE) }
    :: d_step { credit[c].state = aborted; end_loans_of_credit(c) }
    fi
}

proctype life_of_debit(byte d) {
end:
    if
    :: d_step { debit[d].state == open && covered(d, 0) && covered(d, 1) -> commit_debit(d, 0) }
    :: d_step { debit[d].state == open && covered(d, 0) && covered(d, 1) -> commit_debit(d, LATE) }
    :: d_step { debit[d].state == open ->
#ifndef LOANS_OUTLIVE_RIDER
            debit[d].loan[0] = 0; debit[d].loan[1] = 0;
#endif
            debit[d].state = aborted }
    fi
}

proctype leader() {
end:
    do
    :: d_step { claimed < DEBITS -> claim_leg(1) }
    :: d_step { claimed < DEBITS -> claim_leg(2) }
    /* A new leader, any number of times. It lends nothing of the credits that it inherits. */
    :: d_step { end_loans_of_credit(0); end_loans_of_credit(1);
#ifdef RIDES_NOT_LOGGED
            for (i : 0 .. DEBITS - 1) { debit[i].rides[0] = false; debit[i].rides[1] = false }
#endif
            skip }
    od
}

init {
    byte n;
    atomic {
        for (n : 0 .. CREDITS - 1) { run life_of_credit(n) }
        for (n : 0 .. DEBITS - 1) { run life_of_debit(n) }
        run leader()
    }
}

#else

/*
 * A careful attempt pays Carol from Bob's wallet, and sends its credit once its debit is claimed.
 * Carol's own attempt pays Bob out of that credit. Each coordinator has handed over by the end, so
 * neither attempt is timed out. A Prepare is a flag that stays set: it is read late, twice or never.
 */

#define TERMS 3

mtype = { claimed, logged, fenced, open, committed, aborted };
/* Bob's group. A new leader loses a claim that is not yet in the log. */
byte term = 1;
mtype bobs_debit;
bool bob_has_money = true, bob_rides;
/* The careful attempt. Its first Prepare names a term that Bob's group had begun by then. */
mtype careful;
byte named_term;
bool resent, said_claimed, credit_sent, credit_lends;
/* Carol's attempt, which always rides. Its credit to Bob lends. */
mtype carols;

#ifdef TRUSTS_A_CLOCK
/* A clock that is behind makes any Prepare look younger than the tenure. */
#define may_ride true
#else
#define may_ride (named_term == term)
#endif

active proctype two_riders() {
    do
    :: d_step { careful == 0 -> careful = open; named_term = term }
    :: d_step { careful == 0 -> careful = open; named_term = term - 1 }
    :: d_step { careful == open && !resent -> resent = true }
    :: d_step { careful == open && said_claimed && !credit_sent -> credit_sent = true; credit_lends = !resent }
    :: d_step { careful == open && credit_lends && carols == 0 -> carols = open }

    :: d_step { bob_has_money && bobs_debit == 0 -> bob_has_money = false }
    :: d_step { careful != 0 && bobs_debit == 0 && bob_has_money -> bobs_debit = claimed; said_claimed = true }
    :: d_step { careful != 0 && bobs_debit == 0 && !bob_has_money && carols == open && may_ride ->
            bobs_debit = claimed; bob_rides = true; said_claimed = true }
#ifdef RESENT_RIDES
    :: d_step { resent && bobs_debit == 0 && !bob_has_money && carols == open -> bobs_debit = claimed; bob_rides = true }
#endif
    :: d_step { bobs_debit == claimed -> bobs_debit = logged }
    :: d_step { term < TERMS -> term++;
            if
            :: bobs_debit == claimed -> bobs_debit = 0; bob_rides = false
            :: else
            fi }

    /* The successors end the attempts, by the participants' durable words alone. */
    :: d_step { careful == open && bobs_debit == 0 -> bobs_debit = fenced }
    :: d_step { careful == open && (bobs_debit == fenced || !credit_sent || (bob_rides && carols == aborted)) -> careful = aborted }
    :: d_step { careful == open && bobs_debit == logged && credit_sent && (!bob_rides || carols == committed) -> careful = committed }
    :: d_step { carols == open && careful != open -> carols = careful }

    /* Progress: when nothing more can happen, no attempt is open. */
    :: timeout -> assert(careful != open && carols != open); break
    od
}

#endif
