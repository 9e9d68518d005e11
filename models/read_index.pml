/*
 * A leader confirms its term for a strong read by asking its followers, which answer from memory (rule 5).
 * `strong.pml` has the rest of the read, and takes from here that no round is confirmed which began after a
 * successor was elected.
 *
 * Replica 0 leads term 1. Any other may be elected in term 2. Any replica may be started again on an old disk, and
 * its earlier process may live on as a *twin*, frozen for any time. Questions and answers are late, lost or repeated.
 * With FRONT the read's front begins the rounds, and the followers answer to the leader all the same.
 * With FORGETS a follower is put back to a snapshot from before it heard of term 2, which takes an even group to bear.
 * With RESTORE the leader is put back to a snapshot once, and neither its host nor a nonce tells of that.
 *
 * Left out: changes of members, for which an answer counts exactly when an acknowledgement would; the steps of an
 * election and of a recovery (`rejoin.pml`); and second entries under one index (`chain.pml`).
 */

#ifndef N
#define N 3
#endif
#ifndef STARTS
#define STARTS 2
#endif
/* The replicas that may be started again. The followers are all alike. */
#ifndef RESTARTING
#define RESTARTING 7
#endif
#ifndef FRONT
#define FRONT 0
#endif
#ifndef ROUNDS
#define ROUNDS 2
#endif
/* Process p is the first start of replica p, and process N + p its second. */
#define replica(p) ((p) % N)
#define only(r) (1 << (r))
#define count(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1) + ((set) >> 5 & 1))
#ifdef HALF_CONFIRM
#define confirms(set) (2 * count(set) >= N)
#else
#define confirms(set) (2 * count(set) > N)
#endif
#define newest(r) (restarted & only(r) -> N + (r) : (r))

byte term[2 * N];
bool has_rejoined[2 * N];
/* The crash vector: the replicas whose second start a process knows of. */
byte knows[2 * N];
byte restarted;
/* Whether a process has the one entry that the leader commits. */
bool has_entry[2 * N];
bool is_committed, is_succeeded, is_restored;

bool leads = true;
/* Rounds are named by numbers. A restored leader draws other ones. */
byte round, first_round = 1;
byte asked;
/* The answer that is on its way from each process, and the vector and the end of a log that it carries. */
byte answer[2 * N], answer_knows[2 * N];
bool answer_has_entry[2 * N];
/* At the leader: the newest round that each replica has answered. */
byte answered[N];

/* What was so when the read began. */
bool is_reading, was_succeeded, was_committed;
#define is_stale (was_succeeded || was_committed && !has_entry[0])
byte needs;

byte p, r, set, all;

inline pick(value, limit) {
    value = 0;
    do :: value < (limit) - 1 -> value++ :: break od
}

inline forget() { p = 0; r = 0; set = 0; all = 0 }

active proctype world() {
    d_step { for (r : 0 .. N - 1) { term[r] = 1; has_rejoined[r] = true }; forget() }
    do
    :: atomic {
        count(restarted) < STARTS -> pick(r, N);
        if
        :: RESTARTING & ~restarted & only(r) -> restarted = restarted | only(r); term[N + r] = 1; knows[N + r] = only(r)
        :: else
        fi;
        forget()
    }
    /* A majority save its start, and give it their highest term. Only in an even group is it one of them. */
    :: atomic {
        pick(p, N); pick(set, only(N));
        d_step {
            for (r : 0 .. N - 1) { set = (has_rejoined[newest(r)] -> set : set & ~only(r)) }
            if
            :: restarted & only(p) && !has_rejoined[N + p] && 2 * (count(set) + (N % 2 == 0)) > N ->
                for (r : 0 .. N - 1) {
                    if
                    :: set & only(r) ->
                        knows[newest(r)] = knows[newest(r)] | only(p);
                        knows[N + p] = knows[N + p] | knows[newest(r)];
                        term[N + p] = (term[newest(r)] == 2 -> 2 : term[N + p]);
                        has_entry[N + p] = has_entry[N + p] || has_entry[newest(r)]
                    :: else
                    fi
                }
                has_rejoined[N + p] = true;
#ifndef KEEPS_A_TWINS_ANSWER
                answered[p] = (knows[0] & only(p) -> 0 : answered[p])
#endif
            :: else
            fi;
            forget()
        }
    }
    :: atomic {
        !is_succeeded -> pick(set, only(N));
        d_step {
            for (r : 0 .. N - 1) { set = (has_rejoined[newest(r)] -> set : set & ~only(r)) }
            is_succeeded = 2 * count(set) > N;
            for (r : 0 .. N - 1) { term[newest(r)] = (is_succeeded && set & only(r) -> 2 : term[newest(r)]) }
            leads = leads && term[0] == 1;
            forget()
        }
    }
#ifdef FORGETS
    :: d_step { !is_restored && !restarted && term[1] == 2 -> is_restored = true; term[1] = 1 }
#endif
#ifdef RESTORE
    :: d_step {
        !is_restored && !is_succeeded && !restarted ->
        for (r : 0 .. N - 1) { has_entry[r] = true }
        is_committed = true; forget()
    }
    :: d_step {
        !is_restored && (FRONT || !is_reading) && leads && !restarted ->
        is_restored = true; has_entry[0] = false;
        for (r : 0 .. N - 1) { answered[r] = 0 }
#ifdef ROUNDS_ARE_COUNTED
        round = 0;
#elif !FRONT
        first_round = round + 1;
#endif
        forget()
    }
#endif

    :: d_step {
        leads && !is_reading ->
        is_reading = true; was_succeeded = is_succeeded; was_committed = is_committed;
#ifdef ROUND_UNDER_WAY_COUNTS
        needs = (round > 0 -> round : 1)
#else
        needs = round + 1
#endif
    }
    :: d_step { leads && round < ROUNDS -> round++; asked = asked | only(round) }
    /* A follower hears any question that was ever sent. */
    :: atomic {
        pick(p, 2 * N); pick(r, ROUNDS + 1);
        if
        :: (replica(p) != 0 && asked & only(r) && term[p] > 0
#ifndef ANY_TERM_ANSWERS
            && term[p] == 1
#endif
#ifndef RECOVERING_ANSWERS
            && has_rejoined[p]
#endif
            ) -> answer[p] = r; answer_knows[p] = knows[p]; answer_has_entry[p] = has_entry[p]
        :: else
        fi;
        forget()
    }
    :: atomic {
        leads -> pick(p, 2 * N);
        d_step {
#ifndef KEEPS_A_TWINS_ANSWER
            for (r : 0 .. N - 1) { answered[r] = (answer_knows[p] & ~knows[0] & only(r) -> 0 : answered[r]) }
#endif
            knows[0] = knows[0] | answer_knows[p];
            if
            :: (answer[p] >= first_round && answer[p] <= round && answer[p] > answered[replica(p)]
#ifndef TWIN_LEADS_ON
                && !(knows[0] & only(0))
#endif
#ifndef IGNORES_THE_LOG
                && (has_entry[0] || !answer_has_entry[p])
#endif
#ifndef COUNTS_A_TWIN
                && (p >= N || !(knows[0] & only(p)))
#endif
                ) -> answered[replica(p)] = answer[p]
            :: else
            fi;
            all = only(0);
            for (r : 1 .. N - 1) { all = (answered[r] >= needs -> all | only(r) : all) }
            /* P1 */
            assert(!(is_reading && confirms(all) && is_stale));
            forget()
        }
    }
    od
}
