/*
 * Second entries. A leads term 1, and is put back with no signal after it has sent a first entry. It logs a second one
 * at the same index. The peers' tokens are no help here: A, or they, have rebooted.
 *
 * A log has up to two entries of term 1, and is a number: two bits for each, the first entry lowest. 1 is the first
 * entry, 2 the second entry, and 3 an entry that both futures log alike. A log's number stands for its chained checksum.
 * B has the first entry on its disk. C may have it too.
 *
 * Then A runs on, or it reboots and recovers, and any replica may be elected for term 2.
 * Left out: a C that lacks the first entry and takes A's appends of term 1. Only tokens can stop that.
 */

#define A 0
#define B 1
#define C 2
#define NOBODY 3
#define FIRST 1
#define SECOND 2
#define ALIKE 3

#define length(log) ((log) > 3 -> 2 : ((log) > 0 -> 1 : 0))
#define upto(log, count) ((log) & ((1 << 2 * (count)) - 1))
#define at(log, index) ((log) >> 2 * ((index) - 1) & 3)
#if defined(NO_CHECKSUM)
#define differs(n, m, index) false
#elif defined(UNCHAINED)
#define differs(n, m, index) (index > 0 && index <= length(log[n]) && at(log[n], index) != at(log[m], index))
#else
#define differs(n, m, index) (index <= length(log[n]) && upto(log[n], index) != upto(log[m], index))
#endif
/* Whether `n` objects to a message that names the end of the log of `m`. */
#define objects(n, m) differs(n, m, length(log[m]))

byte log[3];
bool runs_on = true, is_recovering;
bool has_reported[3];
byte bar, leader = NOBODY;

/* The difference is found by A, or A is told. It stops, and its next start drops its own uncommitted entries. */
inline fork() {
    log[A] = 0;
    recover()
}

inline recover() {
    runs_on = false; is_recovering = true; has_reported[B] = false; has_reported[C] = false; bar = 0;
    if :: leader == A -> leader = NOBODY :: else fi
}

inline commit(n) {
    assert(at(log[n], 1) == FIRST)
}

proctype peer(byte n) {
end:
    do
    /* A's append of term 1. It names the entry before it, and an entry that the peer has is compared too. */
    :: d_step { runs_on && length(log[n]) > 0 && length(log[A]) > 0 ->
            if
#ifdef ONLY_THE_ENTRY_BEFORE
            :: length(log[A]) == 2 && differs(n, A, 1) -> fork()
#else
            :: differs(n, A, 1) -> fork()
#endif
            :: else -> commit(A)
            fi }
    /* The peer's answer to an append from the undone time comes late. */
    :: d_step { runs_on && length(log[n]) > 0 && length(log[n]) <= length(log[A]) ->
#ifndef BARE_ACKNOWLEDGEMENT
            if :: objects(A, n) -> fork() :: else -> commit(A) fi
#else
            commit(A)
#endif
        }
    /* A polls, and the peer reports. Whichever has the longer log can compare. */
    :: d_step { is_recovering && !has_reported[n] ->
            if
            :: objects(n, A) -> fork()
#ifndef BARE_REPORT
            :: !objects(n, A) && objects(A, n) -> fork()
#endif
            :: else ->
                has_reported[n] = true;
                if :: length(log[n]) > bar -> bar = length(log[n]) :: else fi;
                is_recovering = !(has_reported[B] && has_reported[C])
            fi }
    :: d_step { leader == NOBODY && !runs_on && !is_recovering && length(log[A]) >= bar && length(log[A]) >= length(log[n]) ->
            leader = A; commit(A) }
    :: d_step { leader == NOBODY && length(log[n]) >= length(log[3 - n]) -> leader = n; runs_on = false; commit(n) }
    /* The next leader's append follows on from the end of its log, or of A's. */
    :: d_step { leader == n && !is_recovering ->
            if
            :: objects(A, n) -> fork()
            :: !objects(A, n) && objects(n, A) -> fork()
            :: else -> assert(log[A] == 0 || at(log[A], 1) == FIRST); log[A] = log[n]
            fi }
    od
}

init {
    atomic {
        if :: log[B] = FIRST :: log[B] = FIRST | ALIKE << 2 fi;
        if :: log[C] = 0 :: log[C] = FIRST :: log[C] = log[B] fi;
        run peer(B); run peer(C)
    };
end:
    do
    :: d_step { runs_on && log[A] == 0 -> log[A] = SECOND }
    :: d_step { runs_on && log[A] == SECOND -> log[A] = SECOND | ALIKE << 2 }
    :: d_step { runs_on -> recover() }
    /* A leader vouches for it, so it compares with nobody. */
    :: d_step { is_recovering && leader != NOBODY -> is_recovering = false }
    od
}
