/*
 * A machine that hears no master while the sources step: see ordering/src/joining/left_behind.rs.
 * What must hold: it gives no stamp from the old line once the others serve the new, although one of them has a wrong clock.
 *
 * Time goes in ticks of half a pause. The two others follow the step in their own time, pause, and then begin together.
 * The wrong one's readings may pass for either line's. With THREE it is also believed when it says that it has begun no new run.
 *
 * Left out: masters that are late to step (lone.pml), and how the others join (joining.pml).
 * REACH must fail: it shows that two agreeing machines do end the wait.
 */
#define PAUSE 2
#define WRONG 0
#ifdef A_LONGER_GAP
#define GAP (PAUSE + 1)
#else
#define GAP PAUSE
#endif

bool has_stepped[2], has_begun, had_gap, was_cleared;
/* Ticks since each stepped, since each last agreed with the deaf one, and since that one's last proof. */
byte paused[2], agreed[2] = GAP, unproved;
/* Ticks since one agreed from its run of before the gap. */
byte kept_run = GAP;

#define serves(n) (!has_stepped[n] || has_begun)
#define agrees(n) (serves(n) && (!has_stepped[n] || n == WRONG))
#define age(it) it = (it < GAP -> it + 1 : it)
#ifdef ONE_MACHINE_CLEARS
#define are_enough (agreed[0] < GAP || agreed[1] < GAP)
#else
#define are_enough (agreed[0] < GAP && agreed[1] < GAP || kept_run < GAP)
#endif

active [2] proctype other() {
end:
    do
    :: has_stepped[_pid] = true
    :: d_step { agrees(_pid) -> agreed[_pid] = 0; unproved = 0 }
#ifdef THREE
    :: d_step { !has_stepped[_pid] -> kept_run = 0; unproved = 0 }
    /* It restarts on the old line, as under masters in holdover. The third cannot serve the new one alone. */
    :: d_step { has_stepped[_pid] = false; paused[_pid] = 0; has_begun = false }
#endif
    :: d_step { agrees(_pid) && !had_gap ->
#ifdef REACH
            assert(!was_cleared);
#endif
            assert(!has_begun) }
    od
}

active proctype world() {
end:
    do
    :: d_step { age(unproved); age(kept_run); age(agreed[0]); age(agreed[1]); had_gap = had_gap || unproved >= GAP;
            if :: has_stepped[0] -> age(paused[0]) :: else fi; if :: has_stepped[1] -> age(paused[1]) :: else fi }
    :: d_step { paused[0] >= PAUSE && paused[1] >= PAUSE -> has_begun = true }
    :: d_step { had_gap && are_enough -> had_gap = false; was_cleared = true }
    od
}
