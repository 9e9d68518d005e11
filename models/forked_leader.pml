/*
 * The leader of an even group is put back to a snapshot of its memory, and neither its host nor a nonce tells of that.
 * It has logged a first entry, and now logs a second under the same term and index. Each follower takes only one of
 * the two, since their checksums differ (chain.pml). Once it learns of the fork, the leader starts again, and weighs its
 * own entry by its peers' answers (own_tail.pml).
 *
 * What must hold: the two are never both committed, the leader drops no commit, and no successor lacks one.
 */

#ifndef N
#define N 4
#endif
#define QUORUM (N / 2 + 1)
#define NONE 0
#define FIRST 1
#define SECOND 2

/* Of the followers, which are all alike: how many hold each entry, and how many of those the leader has heard. */
byte holders[3], heard[3];
byte own = FIRST, committed;
bool is_restored, has_restarted;

inline commit(entry) {
    assert(committed == NONE || committed == entry);
    committed = entry
}

#define may_have_acknowledged (N - 1 - heard[NONE] - heard[FIRST])

active proctype group() {
    byte entry, voters;
    holders[NONE] = N - 1;
end:
    do
    :: d_step { !has_restarted && holders[NONE] -> holders[NONE]--; holders[own]++ }
#ifdef NO_CHECKSUM
    :: d_step { !has_restarted && 1 + holders[FIRST] + holders[SECOND] >= QUORUM -> commit(own) }
#else
    :: d_step { !has_restarted && 1 + holders[own] >= QUORUM -> commit(own) }
#endif
    :: d_step { !is_restored -> is_restored = true; own = SECOND }
    :: d_step { is_restored && !has_restarted -> has_restarted = true }
    :: atomic { has_restarted -> select(entry : NONE .. SECOND);
            heard[entry] = (heard[entry] < holders[entry] -> heard[entry] + 1 : heard[entry]); entry = 0 }
#ifdef ONE_CONTRADICTION_IS_ENOUGH
    :: d_step { own == SECOND && heard[FIRST] ->
#else
    :: d_step { own == SECOND && heard[FIRST] && 1 + may_have_acknowledged < QUORUM ->
#endif
#ifdef REACH
            assert(committed == NONE || heard[NONE] + heard[FIRST] + heard[SECOND] == N - 1);
#endif
            assert(committed != SECOND); own = NONE }
    /* A candidate has the votes of those whose logs are its own or a part of it. */
    :: atomic { is_restored -> select(entry : NONE .. SECOND);
            voters = holders[NONE] + (entry != NONE -> holders[entry] : 0) + (own == NONE || own == entry);
            assert(voters < QUORUM || committed == NONE || committed == entry); entry = 0; voters = 0 }
    od
}
