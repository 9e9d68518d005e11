/*
 * Masters that all go back at once, beside machines that are away: see ordering/src/setback.rs.
 * What must hold: no two machines tell a time that is below an earlier one.
 *
 * A front and its witness may tell the masters' time, which they then have proved past. Only the front is bound by the
 * floor of its setback, so one machine with a setback waits for nothing but its witness's answer. Two may sleep, and
 * the rest are in touch. The masters go back once, by any amount. Counters are right, and a machine sees its setback
 * when it next reads its clock. It may then hear any machine that is awake.
 *
 * Left out: restarts, and a majority that sleeps. `gate.pml` has counters that are wrong.
 */
#ifndef N
#define N 5
#endif
#define END 4
#define raise(a, b) a = ((a) > (b) -> (a) : (b))
#define time (now - lie)
#define witnesses(m) (!sleeps[m] && has_read[m] == (lie > 0) && time >= proved[m])
#define serves(m) (witnesses(m) && time >= floor[m])

byte now = 1, lie, said, count;
byte proved[N], floor[N], heard[N];
bool sleeps[N], has_slept[N], has_read[N];
byte a, b;
hidden byte m;

active proctype world() {
    do
    :: atomic {
        select (a : 0 .. N - 1); select (b : 0 .. N - 1);
        if
        :: now < END -> now++
        :: lie == 0 && now > 1 -> select (lie : 1 .. now - 1)
        :: a < 2 && lie == 0 && !has_slept[a] -> sleeps[a] = true; has_slept[a] = true
        :: sleeps[a] && lie > 0 -> sleeps[a] = false
        :: !sleeps[a] && lie > 0 && !has_read[a] ->
            has_read[a] = true;
#ifndef NO_FLOOR
            floor[a] = now;
#endif
            heard[a] = 1 << a
#ifdef UNBOUND_FRONT
        :: a != b && witnesses(a) && witnesses(b) ->
#else
        :: a != b && serves(a) && witnesses(b) ->
#endif
            assert(time >= said);
            said = time;
            for (m : 0 .. N - 1) { if :: !has_slept[m] || m == a || m == b -> proved[m] = time :: else fi }
        :: a < 2 && a != b && floor[a] > 0 && !sleeps[b] ->
            raise(proved[a], proved[b]);
            heard[a] = heard[a] | 1 << b;
            d_step { count = 0; for (m : 0 .. N - 1) { count = count + (heard[a] >> m & 1) } }
            if
#ifdef ANY_READING
            :: has_read[b] -> floor[a] = 0
#endif
#ifdef HALF
            :: 2 * count >= N -> floor[a] = 0
#endif
            :: serves(b) || 2 * count > N -> floor[a] = 0; heard[a] = 0
            :: else
            fi;
            count = 0
        fi;
        a = 0; b = 0
    }
    od
}
