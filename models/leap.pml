/*
 * What one machine must have saved before it stamps, so that it is above its own answers after a restart: see `is_remembered` in
 * ordering/src/joining.rs, and `recall` in past.rs. What must hold: after a restart it serves only above all that it has let out.
 *
 * A tick is 100 ms, and times are held relative to a perfect counter. The disk saves at any moment, or never. The sources step forward by
 * any amount, and the clock follows after its pause. They may step back as the machine restarts.
 * After a restart the bar is the lower of the saved proof plus UNPROVED, and the line of that proof at the end of the pause.
 *
 * Left out: a second step forward before the first is saved; other machines' disks. REACH must fail: it shows that the higher line is served.
 */
#define UNPROVED 14
#define PAUSE 4
#define LEAP 3
#define BASE 20
#define min(a, b) ((a) < (b) -> (a) : (b))
#define age(t) t = (t > 0 -> t - 1 : 0)

byte clock = BASE, saved = BASE, saved_line = BASE, highest, bar;
bool has_leapt;

#ifdef NO_LIMIT
#define is_covered true
#else
#define is_covered (clock <= saved + UNPROVED)
#endif

init {
    do
    :: d_step { age(saved); age(highest) }
    :: d_step { saved = clock; saved_line = clock; has_leapt = false }
    :: clock == BASE ->
        select(clock : BASE + 1 .. BASE + UNPROVED + 2);
#ifndef LEAP_IS_UNSAVED
        has_leapt = clock > BASE + LEAP
#endif
    :: d_step { is_covered && !has_leapt -> highest = clock }
#ifdef REACH
    :: assert(highest <= BASE + LEAP)
#endif
    :: break
    od;
    bar = min(saved + UNPROVED, saved_line + PAUSE);
    assert(bar >= highest)
}
