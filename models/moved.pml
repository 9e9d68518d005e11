/*
 * A release after a folder has moved between machines. A released start is known to a bare majority, so
 * a proved start from before it could form another with the voter that was excused. So when a release is
 * given, no machine may be left with a mark that could still prove a start.
 *
 * One process runs at a time, on the newest folder: two would be twins, and an older folder is not released.
 * But any machine may get back the folder that fits its mark, so only the marks are followed here.
 */

#define MACHINES 3
#define LIFE 2
#define NONE MACHINES
#define SEVERAL (MACHINES + 1)

byte left[MACHINES];  /* How much longer each machine's mark can prove a start. */
byte named = NONE;    /* The folder's file `mark-machine`. */
byte here = NONE;     /* Where the process runs. */
bool has_mark;
byte wait, i;

inline start(machine, takes_mark) {
    here = machine; has_mark = takes_mark;
    if
    :: named == NONE || has_mark && named == here -> wait = 0; named = (has_mark -> here : NONE)
    :: else ->
        wait = LIFE;
#ifdef FORGETS_THE_MOVE
        named = (has_mark -> here : NONE)
#else
        named = SEVERAL
#endif
    fi;
    left[here] = (has_mark -> LIFE : left[here])
}

active proctype node() {
    byte machine;
end:
    do
    :: atomic { here == NONE -> select(machine : 0 .. MACHINES - 1);
            if :: start(machine, true) :: start(machine, false) fi; machine = 0 }
    :: d_step { here != NONE -> here = NONE; has_mark = false; wait = 0 }
    /* Time passes. A process keeps its own mark fresh. */
    :: d_step {
            for (i : 0 .. MACHINES - 1) {
#ifndef MARKS_LAST
                left[i] = (left[i] && !(i == here && has_mark) -> left[i] - 1 : left[i])
#else
                skip
#endif
            }
            i = 0;
            named = (wait == 1 -> (has_mark -> here : NONE) : named);
            wait = (wait -> wait - 1 : 0) }
#ifdef RELEASED_AT_ONCE
    :: d_step { here != NONE ->
#else
    :: d_step { here != NONE && !wait ->
#endif
            for (i : 0 .. MACHINES - 1) { assert(!left[i] || i == here && has_mark) }
            i = 0 }
    od
}
