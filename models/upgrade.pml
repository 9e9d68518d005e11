/*
 * A rolling upgrade. Any node may be stopped and started on either release, with an old copy of its
 * cluster file or of its disk, and the upgrade may be finalized at any moment, whatever the nodes run.
 *
 * The claim: no process of the old release ever has data of the new format, which it would misread.
 * And until the upgrade is finalized, every folder opens under the old release.
 */
#define NODES 3

bool is_finalized;
bool is_up[NODES], runs_new[NODES];
/* Each of these says that the thing has the new format. */
bool file[NODES], label[NODES], engine[NODES], data[NODES];

#ifdef TAKES_ANY_FRAME
#define takes_frame(from, to) true
#else
#define takes_frame(from, to) (engine[from] <= engine[to])
#endif

#ifdef FOLLOWS_ANY_FILE
#define knows(n) true
#else
#define knows(n) (file[n] <= runs_new[n])
#endif

#ifdef STARTS_ON_A_STALE_FILE
#define opens(n) (label[n] <= runs_new[n])
#else
#define opens(n) (label[n] <= file[n])
#endif

/* One copy at a time. The caller's greeting says what its engine then followed. */
byte source = NODES, caller;
bool greeting;

inline pick(n) {
    if :: n = 0 :: n = 1 :: n = 2 fi
}

init {
    byte a, b;
    do
    :: atomic {
        pick(a);
        if
        :: is_finalized = true
        :: is_up[a] ->
            is_up[a] = false; engine[a] = false;
            if :: source == a || caller == a -> source = NODES :: else fi
        :: !is_up[a] -> runs_new[a] = !runs_new[a]
        :: !is_up[a] -> file[a] = false
        :: !is_up[a] -> label[a] = false; data[a] = false
        :: is_finalized -> file[a] = true
        :: !is_up[a] && knows(a) && opens(a) -> is_up[a] = true
        /* Following a file takes two steps, and a crash can come between them. */
        :: is_up[a] && file[a] && knows(a) -> label[a] = true
#ifdef LABEL_COMES_LAST
        :: is_up[a] && file[a] && knows(a) -> engine[a] = true
#else
        :: is_up[a] && file[a] && label[a] -> engine[a] = true
#endif
#ifdef FEATURE_IS_NOT_HELD_BACK
        :: is_up[a] && runs_new[a] -> data[a] = true
#else
        :: engine[a] -> data[a] = true
#endif
        :: is_up[a] && data[a] && (engine[a] || !file[a]) ->
            pick(b);
            if :: is_up[b] && takes_frame(a, b) -> data[b] = true :: else fi
        :: is_up[a] && source == NODES ->
            pick(b);
            if
            :: is_up[b] && engine[b] == file[b] && engine[b] <= engine[a] -> source = b; caller = a; greeting = engine[a]
            :: else
            fi
        :: source == a ->
#ifdef COPY_IS_CHECKED_ONCE
            data[caller] = data[caller] || data[a];
#else
            data[caller] = data[caller] || (data[a] && engine[a] <= greeting);
#endif
            source = NODES
        fi;
        for (a : 0 .. NODES - 1) {
            assert(!(is_up[a] && !runs_new[a] && data[a]));
            assert(is_finalized || !(label[a] || data[a]))
        }
        if :: source == NODES -> caller = 0; greeting = false :: else fi;
        a = 0; b = 0
    }
    od
}
