/*
 * How nodes pass on the id of a line that has been served: see ordering/src/joining/served_line.rs.
 * What must hold: no clock joins by an id while that line is below a time that was told.
 *
 * Each step back makes a new id (line_id.pml). One machine may miss the step, as if it was frozen for just as long.
 * It stays joined, and hears the new id whenever it likes. Answers may be late, and any machine may lose its disk.
 *
 * Left out: cluster files, and the other ways to join (joining.pml), which wait until the line has passed all that was told.
 * REACH must fail: it shows that an empty disk does join by an id.
 */
#define N 3
#define LINES 3

byte line = 1;
bool is_low;
/* The id that its masters last named, the one that it knows to be served, and the one under which it last asked. */
byte named[N] = 1, served[N], asked[N];
bool has_joined[N], is_borne_out[N], is_empty[N];

#define rules_out(n) (served[n] == named[n])
#ifdef ONE_MACHINE_IS_ENOUGH
#define may_join(a, b) rules_out(b)
#else
#define may_join(a, b) (rules_out(a) && rules_out(b))
#endif
#if defined(A_JOINED_CLOCK_SAVES_ANY_ID)
#define may_save(n) true
#elif defined(AN_EARLIER_QUESTION_COUNTS)
#define may_save(n) is_borne_out[n]
#else
#define may_save(n) (is_borne_out[n] && asked[n] == named[n])
#endif

inline leave(n) { has_joined[n] = false; is_borne_out[n] = false; named[n] = line }

proctype pair(byte a, b) {
end:
    do
    :: d_step { asked[a] = named[a]; is_borne_out[a] = has_joined[b] }
    :: d_step { served[b] == named[a] -> served[a] = served[b] }
    :: d_step { !has_joined[a] && may_join(a, b) ->
#ifdef REACH
            assert(!is_empty[a]);
#endif
            assert(!is_low); has_joined[a] = true; is_empty[a] = false }
    /* The third machine misses this step. */
    :: d_step { line < LINES -> line++; is_low = true; leave(a); leave(b) }
    od
}

proctype machine(byte n) {
end:
    do
    :: d_step { named[n] = line }
    :: d_step { has_joined[n] && may_save(n) -> served[n] = named[n] }
    :: d_step { !has_joined[n] -> is_low = false; has_joined[n] = true; is_empty[n] = false; served[n] = named[n] }
    :: d_step { leave(n) }
    :: d_step { leave(n); served[n] = 0; is_empty[n] = true }
    od
}

init {
    atomic {
        run machine(0); run machine(1); run machine(2);
        run pair(0, 1); run pair(1, 0); run pair(0, 2); run pair(2, 0); run pair(1, 2); run pair(2, 1)
    }
}
