/*
 * Three replicas that compare digests, and copy each other's books. One book goes wrong by itself, once.
 *
 * Each book has its sources: the set of replicas that it, or a book that it was copied from, has been on. Books
 * count as separate votes only if their sources share no replica. A checkpoint is a book and its sources as they were.
 *
 * Left out: late digests, since each names its index, and disputes, which only hold back answers and copies.
 */

#define COPIES 3

bool is_wrong[3], saved_wrong[3];
byte sources[3], saved_sources[3];
bool has_gone_wrong;
byte copies;

#ifdef COPY_COUNTS
#define are_apart(n, m) true
#else
#define are_apart(n, m) ((sources[n] & sources[m]) == 0)
#endif
#define agree(n, m) (is_wrong[n] == is_wrong[m])
#define next(n) ((n + 1) % 3)
#define last(n) ((n + 2) % 3)
#define is_majority(n, m) (agree(n, m) && are_apart(n, m))
#ifdef ANY_TWO_CLEAR
#define is_confirmed(n) (agree(n, next(n)) || agree(n, last(n)))
#elif defined(NEEDS_AN_ORIGINAL)
#define is_confirmed(n) (is_majority(n, next(n)) || is_majority(n, last(n)) || agree(n, next(n)) && is_majority(next(n), last(n)))
#else
#define is_confirmed(n) (is_majority(n, next(n)) || is_majority(n, last(n)) || agree(n, next(n)) && agree(n, last(n)))
#endif

inline save(n) {
    saved_wrong[n] = is_wrong[n]; saved_sources[n] = sources[n]
}

inline copy(n, from) {
    copies++;
    is_wrong[n] = saved_wrong[from];
    sources[n] = saved_sources[from] | 1 << n;
    saved_wrong[n] = is_wrong[n]; saved_sources[n] = saved_sources[from]
}

proctype replica(byte n) {
end:
    do
    :: d_step { !has_gone_wrong -> has_gone_wrong = true; is_wrong[n] = true }
    :: d_step { save(n) }
    :: d_step { copies < COPIES -> copy(n, next(n)) }
    :: d_step { copies < COPIES -> copy(n, last(n)) }
    /* A restart replays the log onto the checkpoint, and may go wrong again in the same way. */
#ifdef SOURCES_UNSAVED
    :: d_step { sources[n] = 1 << n }
#else
    :: d_step { sources[n] = saved_sources[n] | 1 << n }
#endif
    :: d_step { is_confirmed(n) -> sources[n] = 1 << n }
    /* It is outvoted. */
    :: d_step { !agree(n, next(n)) && is_majority(next(n), last(n)) -> assert(is_wrong[n]) }
    /* Books that all agree become separate votes again, so that the next fault is mended unaided. */
    :: d_step { agree(n, next(n)) && agree(n, last(n)) -> assert(is_confirmed(n)) }
    od
}

init {
    atomic {
        sources[0] = 1; sources[1] = 2; sources[2] = 4;
        save(0); save(1); save(2);
        run replica(0); run replica(1); run replica(2)
    }
}
