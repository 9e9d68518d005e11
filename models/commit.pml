/*
 * One-round commit with recovery and escrow, between an owner's shard and one participant.
 *
 * Raft is taken as given: a shard is its committed state plus a tail that its leader has proposed,
 * and a change of leader keeps any prefix of the tail. A message is a flag that stays set, so it
 * may be read late, twice or never. A deposed owner's leader goes on acting on what it knew.
 * Every transfer has one leg on the participant's only wallet, which starts at 1.
 *
 * With WRITE_OFF the owner's log once loses a Commit that it had committed, or an Abort that the
 * participant has logged, and keeps its Begin. Or it loses an Abort that the participant has missed,
 * with the next attempt of that transfer, which the participant has posted.
 *
 * Left out: reads, leases and clocks (every coordinator's stamp is 1, the worst case for ties),
 * and waiting, which here is simply a step that is not enabled yet.
 */

#ifndef TRANSFERS
#define TRANSFERS 2
#endif
#ifndef ATTEMPTS
#define ATTEMPTS 2
#endif
#ifndef TERMS
#define TERMS 2
#endif
#define TAIL 2
#define OPENING 1

mtype = { prepared, committed, declined, aborted, fenced, mark };
typedef Record { mtype kind; byte attempt; byte stamp }

/* The transfers, and the attempts in the order of their opening. */
short change[TRANSFERS];
byte opened, transfer[ATTEMPTS], opened_in[ATTEMPTS], own_stamp[ATTEMPTS];

/* The owner's shard. */
byte term = 1, owner_proposed;
Record owner_tail[TAIL];
mtype owner[ATTEMPTS];
bool ending[ATTEMPTS];  /* The present leader has chosen how the attempt ends. */
bool gave_up[ATTEMPTS]; /* The leader that opened it has proposed its Abort. */

/* The participant, as committed (LOG) and as its leader sees it, tail included (VIEW). */
#define LOG 0
#define VIEW 1
typedef Shard { mtype state[ATTEMPTS]; byte stamp[ATTEMPTS]; short balance; byte floor; byte watermark }
Shard shard[2];
Record tail[TAIL];
byte proposed;

/* Messages. A Prepare is on its way as soon as its attempt is opened. */
mtype vote[ATTEMPTS];
byte vote_stamp[ATTEMPTS];
bool asked[ATTEMPTS], said_commit[ATTEMPTS], said_abort[ATTEMPTS];
byte watermark;
bool written_off;

/* What clients have been told, and how often each transfer was posted. */
mtype told[TRANSFERS];
byte told_at[TRANSFERS], posted[TRANSFERS];

hidden byte i, j, next, instant;
hidden short low, high, sum;
hidden byte busy;

#define max(a, b) ((a) > (b) -> (a) : (b))
#define timestamp(a) max(own_stamp[a], vote_stamp[a])
#define mine(a) (opened_in[a] == term)
#define lost(a) (owner[a] == 0 && !mine(a))
#define over(a) (owner[a] == committed || owner[a] == declined || owner[a] == aborted || lost(a))
#ifdef VOTE_OUTLIVES_ABORT
#define still_votes(a) (shard[LOG].state[a] == aborted)
#else
#define still_votes(a) false
#endif
#define forgotten(a) \
    ((a < shard[LOG].watermark && shard[LOG].state[a] == 0) || (shard[LOG].state[a] == aborted && !still_votes(a)))
#define missed_abort(a) \
    (owner[a] == aborted && shard[VIEW].state[a] == prepared && a == opened - 2 && transfer[a] == transfer[a + 1] && \
     own_stamp[a] <= own_stamp[a + 1] && owner[a + 1] == committed && shard[LOG].state[a + 1] == committed)
#ifdef OPEN_IGNORES_HISTORY
#define superseded(a) false
#else
#define superseded(a) (written_off && shard[LOG].state[a] == prepared && posted[transfer[a]] > 0)
#endif
#define room (owner_proposed < TAIL)

/* P5: in the order (timestamp, transfer) the wallet never overdraws, and each decline was earned. */
inline replay() {
    for (i : 0 .. TRANSFERS - 1) {
        sum = OPENING + change[i];
        for (j : 0 .. TRANSFERS - 1) {
            if
            :: told[j] == committed && (told_at[j] < told_at[i] || (told_at[j] == told_at[i] && j < i)) ->
                sum = sum + change[j]
            :: else
            fi
        }
        assert(told[i] != committed || sum >= 0);
        assert(told[i] != declined || sum < 0)
    }
    skip /* Spin allows no jump out of a d_step, and the end of a loop is one. */
}

inline tell(decided, verdict, when) {
    assert(told[transfer[decided]] == 0 || (told[transfer[decided]] == verdict && told_at[transfer[decided]] == when));
    told[transfer[decided]] = verdict;
    told_at[transfer[decided]] = when;
    replay()
}

inline owner_proposes(what, about) {
    owner_tail[owner_proposed].kind = what;
    owner_tail[owner_proposed].attempt = about;
    owner_proposed++
}

inline commit(which) {
    assert(owner[which] != aborted);
    said_commit[which] = true;
    instant = timestamp(which);
    tell(which, committed, instant)
}

inline apply(copy, news, target, moment) {
    if
    :: news == mark ->
        shard[copy].watermark = target;
        for (i : 0 .. ATTEMPTS - 1) {
            if
            :: i < target && shard[copy].state[i] != prepared -> shard[copy].state[i] = 0; shard[copy].stamp[i] = 0
            :: else
            fi
        }
        skip
    :: else ->
        shard[copy].state[target] = news;
        shard[copy].stamp[target] = moment;
#ifdef RESOLVE_LEAVES_FLOOR
        shard[copy].floor = (news == committed -> shard[copy].floor : max(shard[copy].floor, moment));
#else
        shard[copy].floor = max(shard[copy].floor, moment);
#endif
        shard[copy].balance = shard[copy].balance + (news == committed -> change[transfer[target]] : 0)
    fi
}

inline participant_proposes(what, about, at) {
    tail[proposed].kind = what;
    tail[proposed].attempt = about;
    tail[proposed].stamp = at;
    apply(VIEW, what, about, tail[proposed].stamp);
    proposed++
}

#define put(record, k, a, s) record.kind = k; record.attempt = a; record.stamp = s
#define drop_first(records, length) \
    put(records[0], records[1].kind, records[1].attempt, records[1].stamp); put(records[1], 0, 0, 0); length--
#define drop_all(records, length) put(records[0], 0, 0, 0); put(records[1], 0, 0, 0); length = 0

/* Rule 1 of commit: one attempt at a time for an identity, and none after an outcome. */
inline open(wanted, raised_to) {
    busy = false;
    for (i : 0 .. ATTEMPTS - 1) {
        busy = busy || (i < opened && transfer[i] == wanted && owner[i] != aborted && !lost(i))
    }
    if
    :: !busy ->
        transfer[opened] = wanted; opened_in[opened] = term; own_stamp[opened] = raised_to;
        owner_proposes(prepared, opened);
        opened++
    :: else
    fi
}

/* Escrow: claim a debit that survives every pending debit; decline one that no pending credit saves. */
inline claim_leg(asking) {
    low = shard[VIEW].balance + change[transfer[asking]];
    high = low;
    for (i : 0 .. ATTEMPTS - 1) {
        sum = (shard[VIEW].state[i] == prepared -> change[transfer[i]] : 0);
#ifndef IGNORE_PENDING_DEBITS
        low = low + (sum < 0 -> sum : 0);
#endif
#ifndef IGNORE_PENDING_CREDITS
        high = high + (sum > 0 -> sum : 0)
#endif
    }
    if
    :: change[transfer[asking]] > 0 || low >= 0 -> participant_proposes(prepared, asking, shard[VIEW].floor + 1)
    :: change[transfer[asking]] < 0 && high < 0 -> participant_proposes(declined, asking, shard[VIEW].floor + 1)
    :: else
    fi
}

#ifdef ACCEPT_BELOW_WATERMARK
#define unheard_of(a) (shard[VIEW].state[a] == 0)
#else
#define unheard_of(a) (shard[VIEW].state[a] == 0 && a >= shard[VIEW].watermark)
#endif

/* Everything that can happen to one attempt, on either shard. */
proctype life_of_attempt(byte a) {
end:
    do
    /* Its opener commits it, even after being deposed, unless it has proposed the Abort. */
    :: d_step { owner[a] != 0 && vote[a] == prepared && !gave_up[a] && !said_commit[a] -> commit(a) }
    :: d_step { owner[a] == prepared && vote[a] == prepared && !ending[a] && room ->
            commit(a); ending[a] = true; owner_proposes(committed, a) }
    :: d_step { owner[a] == prepared && vote[a] == declined && !ending[a] && room ->
            ending[a] = true; owner_proposes(declined, a) }
    :: d_step { a < opened && mine(a) && !ending[a] && !said_commit[a] && room ->
#ifdef ABORT_ACTS_EARLY
            said_abort[a] = true;
#endif
            ending[a] = true; gave_up[a] = true; owner_proposes(aborted, a) }

    /* A successor may not time it out. It asks, and aborts only on a durable "never". */
    :: d_step { owner[a] == prepared && !mine(a) && !asked[a] -> asked[a] = true }
#ifdef SUCCESSOR_TIMES_OUT
    :: d_step { owner[a] == prepared && !mine(a) && !ending[a] && room ->
#else
    :: d_step { owner[a] == prepared && vote[a] == fenced && !ending[a] && room ->
#endif
            ending[a] = true; owner_proposes(aborted, a) }

    /* The owner's answers. A leader of an earlier term has not heard of the attempt either. */
    :: d_step { a < opened && (owner[a] == aborted || lost(a)) && !said_abort[a] -> said_abort[a] = true }
#ifdef OLD_LEADER_SAYS_UNKNOWN
    :: d_step { a < opened && opened_in[a] > 1 && !said_abort[a] -> said_abort[a] = true }
#endif

    /* The participant. It votes only what its log has committed. */
    :: d_step { a < opened && unheard_of(a) && proposed < TAIL -> claim_leg(a) }
    :: d_step { asked[a] && unheard_of(a) && proposed < TAIL ->
#ifdef FENCE_NOT_DURABLE
            vote[a] = fenced;
#endif
            participant_proposes(fenced, a, 0) }
    :: d_step { shard[VIEW].state[a] == prepared && said_commit[a] && proposed < TAIL ->
            participant_proposes(committed, a, told_at[transfer[a]]) }
    :: d_step { shard[VIEW].state[a] == prepared && said_abort[a] && proposed < TAIL ->
            participant_proposes(aborted, a, 0) }

#ifdef WRITE_OFF
    :: d_step { !written_off &&
                (owner[a] == committed || (owner[a] == aborted && shard[LOG].state[a] == aborted && a == opened - 1) ||
                 missed_abort(a)) ->
            said_abort[a] = said_abort[a] && !missed_abort(a);
            written_off = true; term++; drop_all(owner_tail, owner_proposed);
            owner[a] = prepared; vote[a] = 0; vote_stamp[a] = 0; asked[a] = false;
            for (i : 0 .. ATTEMPTS - 1) { ending[i] = false }; skip }
    /* The participant finds the transfer posted, and aborts. It answers once that is committed. */
    :: d_step { asked[a] && superseded(a) && shard[VIEW].state[a] == prepared && proposed < TAIL ->
#ifdef ANSWER_PRECEDES_ABORT
            vote[a] = prepared; vote_stamp[a] = told_at[transfer[a]];
#endif
            participant_proposes(aborted, a, 0) }
    :: d_step { asked[a] && vote[a] == 0 && !superseded(a) &&
                (shard[LOG].state[a] == prepared || shard[LOG].state[a] == committed || still_votes(a)) ->
            vote[a] = prepared; vote_stamp[a] = shard[LOG].stamp[a] }
#ifndef FORGOTTEN_IS_SILENT
    /* The participant has forgotten the attempt, and looks for its transfer in the wallet's history.
       The owner's leader first commits an entry, so the attempt is open in the present term. */
    :: d_step { asked[a] && forgotten(a) && vote[a] == 0 && owner[a] == prepared ->
#ifdef FORGOTTEN_IS_FENCED
            vote[a] = fenced }
#else
            vote[a] = (posted[transfer[a]] > 0 -> prepared : fenced); vote_stamp[a] = told_at[transfer[a]] }
#endif
#endif
#ifdef DEPOSED_TRUSTS_HISTORY
    :: d_step { asked[a] && forgotten(a) && posted[transfer[a]] > 0 && !said_commit[a] -> said_commit[a] = true }
#endif
#endif

    /* Atomicity: nobody hears of both endings, and the owner's log agrees with what was said. */
    :: d_step { said_commit[a] && (said_abort[a] || owner[a] == aborted) -> assert(false) }
    od
}

proctype owner_shard() {
end:
    do
    /* The owner's own floor may push its stamp, and so the timestamp, above the participant's. */
    :: d_step { opened < ATTEMPTS && room -> open(0, 1) }
    :: d_step { opened < ATTEMPTS && room -> open(0, 4) }
    :: d_step { opened < ATTEMPTS && room -> open(TRANSFERS - 1, 1) }
    :: d_step { owner_proposed > 0 ->
            next = owner_tail[0].attempt;
            owner[next] = owner_tail[0].kind;
            drop_first(owner_tail, owner_proposed);
            if
            :: owner[next] == declined -> instant = vote_stamp[next]; tell(next, declined, instant)
            :: else
            fi }
    :: d_step { watermark < opened && over(watermark) -> watermark++ }
    :: d_step { term < TERMS ->
            term++;
            drop_all(owner_tail, owner_proposed);
            for (i : 0 .. ATTEMPTS - 1) { ending[i] = false }; skip }
    od
}

proctype participant_shard() {
end:
    do
    :: d_step { shard[VIEW].watermark < watermark && proposed < TAIL -> participant_proposes(mark, watermark, 0) }
    :: d_step { proposed > 0 ->
            j = tail[0].attempt;
            apply(LOG, tail[0].kind, j, tail[0].stamp);
            if
            /* After a write-off, only an answer from history counts for an older attempt. */
            :: (tail[0].kind == prepared && (!written_off || mine(j))) || tail[0].kind == declined || tail[0].kind == fenced ->
                assert(vote[j] == 0); /* A shard never changes its vote. */
                vote[j] = tail[0].kind; vote_stamp[j] = tail[0].stamp
            :: tail[0].kind == committed -> posted[transfer[j]]++; assert(posted[transfer[j]] == 1)
            :: else
            fi;
            drop_first(tail, proposed) }
    /* A new leader, any number of times. */
    :: d_step { proposed > 0 ->
            drop_all(tail, proposed);
            for (i : 0 .. ATTEMPTS - 1) {
                shard[VIEW].state[i] = shard[LOG].state[i];
                shard[VIEW].stamp[i] = shard[LOG].stamp[i]
            }
            shard[VIEW].balance = shard[LOG].balance;
            shard[VIEW].floor = shard[LOG].floor;
            shard[VIEW].watermark = shard[LOG].watermark }
    od
}

init {
    byte a;
    atomic {
        shard[LOG].balance = OPENING; shard[VIEW].balance = OPENING;
        if
        :: change[0] = -1; change[TRANSFERS - 1] = -1 /* Only one of them can be paid. */
        :: change[0] = 1; change[TRANSFERS - 1] = -2  /* The debit needs the credit. */
        fi;
        for (a : 0 .. ATTEMPTS - 1) { run life_of_attempt(a) }
        run owner_shard(); run participant_shard()
    }
#ifdef WRITE_OFF
    /* Progress: when nothing more can happen, no attempt is open. */
    timeout;
    for (a : 0 .. ATTEMPTS - 1) { assert(owner[a] != prepared) }
#endif
}
