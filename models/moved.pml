/*
 * A release after a folder has moved between machines. A released start is known to a bare majority, so
 * a proved start from before it could form another with the voter that was excused. So when a release is
 * given, no other machine may be left with a mark that could still prove a start.
 *
 * One process runs at a time, on the newest folder: two would be twins, and an older folder is not released.
 * But any machine may get back the folder that fits its mark, so only the marks are followed here.
 * A mark lasts until its machine reboots.
 */

#define MACHINES 3
#define NONE MACHINES
#define SEVERAL (MACHINES + 1)

byte marks;           /* The machines that have one. */
byte named = NONE;    /* The folder's file `mark-machine`. */
byte here = NONE;     /* Where the process runs. */
bool has_mark, has_moved;

inline start(machine, takes_mark) {
    here = machine; has_mark = takes_mark;
    has_moved = named != NONE && !(has_mark && named == here);
#ifdef FORGETS_THE_MOVE
    named = (has_mark -> here : NONE);
#else
    named = (has_moved -> SEVERAL : (has_mark -> here : NONE));
#endif
    marks = marks | has_mark << here
}

active proctype node() {
    byte machine;
end:
    do
    :: atomic { here == NONE -> select(machine : 0 .. MACHINES - 1);
            if :: start(machine, true) :: start(machine, false) fi; machine = 0 }
    :: d_step { here != NONE -> here = NONE; has_mark = false; has_moved = false }
    /* A reboot. */
    :: atomic { here == NONE -> select(machine : 0 .. MACHINES - 1); marks = marks & ~(1 << machine); machine = 0 }
#ifdef RELEASED_AFTER_A_WAIT
    :: d_step { has_moved -> has_moved = false }
#endif
    :: d_step { here != NONE && !has_moved -> assert(marks == has_mark << here) }
    od
}
