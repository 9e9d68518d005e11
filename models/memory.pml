/*
 * Who remembers an answer, and who may begin a line: see ordering/src/joining.rs and support.rs. joining.pml and support.pml
 * assume that those two sets share a machine. What must hold: they do, also beside a retired node and an old cluster file.
 *
 * Sets of machines are bits. Machines 0 to 4 are one region, and 5 is retired. The group has moved from 0, 1, 2 to 1, 2, 3,
 * and the two that answer may have either file. Any disks may have saved the answer's time, and any a time within the support.
 *
 * Those that begin may all have the older file, too. A machine that has said that it has the newer is then not among them.
 *
 * One of those that agree may be on an old disk, with an old file. It counts among those that begin only if nobody is missing.
 *
 * That its replicas need none of the missing changes nothing, and nor does it that the missing are drained,
 * before or after the others have stopped: a file is closed only if those that may still have it could be missing here.
 *
 * Left out: time itself, and an old disk that has heard every node since, which is then as good as any.
 * REACH must fail: it shows that a quorum does begin without any machine that saved the answer.
 */
#define ACTIVE 31
#define OLD_PLACE 7
#define NEW_PLACE 14
#ifdef RETIRED_DISK_COUNTS
#define COUNTED 63
#else
#define COUNTED ACTIVE
#endif

byte front, witness, saved, support, informed, beginners, old;

#define has(set, n) ((set) >> (n) & 1)
#define size(set) (has(set, 0) + has(set, 1) + has(set, 2) + has(set, 3) + has(set, 4) + has(set, 5))
#define is_remembered(n) (has(saved & COUNTED, n) || size(saved & COUNTED & ~(1 << n)) >= 2)
#define is_half(set, all) (2 * size((set) & (all)) >= size(all))
#ifdef OLD_PLACES_DO_NOT_COUNT
#define is_needed(set) (is_half(set, ACTIVE) || is_half(set, NEW_PLACE))
#else
#define is_needed(set) (is_half(set, ACTIVE) || is_half(set, NEW_PLACE) || is_half(set, OLD_PLACE))
#endif
#define is_old_support(set) (is_half(set, ACTIVE) || is_half(set, OLD_PLACE))
#ifdef NEW_PLACE_COUNTS_AT_ONCE
#define is_established true
#else
#define is_established (is_old_support(informed) || !is_needed(~informed) || size(ACTIVE & ~informed) <= 1)
#endif
#ifdef RETIRED_IS_SUPPORT
#define is_support(set) (is_needed(set) || has(set, 5))
#else
#define is_support(set) (is_needed(set) && is_established || is_old_support(set))
#endif
#define any(set) set = 0; if :: set = 1 :: skip fi; if :: set = set + 2 :: skip fi; if :: set = set + 4 :: skip fi; \
    if :: set = set + 8 :: skip fi; if :: set = set + 16 :: skip fi; if :: set = set + 32 :: skip fi

init {
    atomic { select(front : 0 .. 5); select(witness : 0 .. 5); any(saved) };
    front != witness && is_remembered(front) && is_remembered(witness) -> front = 0; witness = 0;
    /* The disks matter only to those with the newer file, and who is informed only to the others. */
    atomic { any(support); if :: informed = ACTIVE :: saved = 0; any(informed) fi };
    is_support(support);
    atomic {
        any(beginners);
        select(old : 0 .. 5);
        old = ACTIVE & 1 << old;
#ifdef REPLICAS_CLEAR_A_DISK
        beginners = (old & NEW_PLACE && NEW_PLACE & ~beginners -> beginners & ~old : beginners);
#elif !defined(OLD_DISK_COUNTS)
        beginners = (beginners == ACTIVE -> ACTIVE : beginners & ~old);
#endif
        informed = informed & ~old;
        support = support & ~old;
        front = saved != 0;
        saved = saved & ~old;
        old = 0
    };
    if
    :: !(beginners & informed) && !is_old_support(~beginners) -> assert(beginners & support)
    :: front && size(ACTIVE & ~beginners) <= 1 -> assert(beginners & saved)
#ifdef DRAIN_ENDS_THE_WAIT
    :: front && size(ACTIVE & beginners) >= 2 -> assert(beginners & (saved | support))
#endif
    :: front && !is_needed(~beginners) ->
#ifdef REACH
        assert(beginners & saved);
#endif
        assert(beginners & support)
    fi
}
