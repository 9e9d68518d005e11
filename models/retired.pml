/*
 * No new line waits for a retired node, so such a node must stop by itself: see joining.pml for the other rules.
 * What must hold: no stamp is below a time that has been let out.
 *
 * Machines 0 and 1 are active, and 2 and 3 are retired. Times are held relative to a perfect counter.
 * The sources may step at any moment. A retired clock that hears its masters follows each step within the pause.
 * One that does not is stale, and refuses. When it hears them again they may be back on its line, and it then
 * sees no step, although the others have served a higher line meanwhile. So it must join again, on new answers.
 *
 * Left out: wrong counters and missing active machines, which are in joining.pml; progress.
 */
#define N 4
#define LOW 0
#define HIGH 2

byte source, clock[N], bar[N], highest;
bool has_joined[N] = true, is_stale[N], was_stale[N];
bool vouched[N * N];
hidden byte i, j;

#define max(a, b) ((a) > (b) -> (a) : (b))
#define age(t) t = (t > 0 -> t - 1 : 0)
#define is_settled(n) (!is_stale[n] && clock[n] >= bar[n])
#define serves(n) (has_joined[n] && is_settled(n))
#define vouchers(a) (vouched[a * N] + vouched[a * N + 1] + vouched[a * N + 2] + vouched[a * N + 3])

inline answer() {
    for (i : 0 .. N - 1) {
        for (j : 0 .. N - 1) {
            if
            :: i < j && serves(i) && serves(j) && clock[i] == clock[j] ->
                assert(clock[i] >= highest);
#ifdef REACH
                assert(!was_stale[i]);
#endif
                highest = clock[i]; bar[i] = highest; bar[j] = highest
            :: else
            fi
        }
    };
    skip
}
inline forget_answers(n) { for (j : 0 .. N - 1) { vouched[n * N + j] = false }; skip }
inline follow(n) {
    if
    :: !is_stale[n] && clock[n] != source -> clock[n] = source; has_joined[n] = false; forget_answers(n)
    :: else
    fi
}
inline go_stale(n) {
    is_stale[n] = true; was_stale[n] = true;
#ifndef STAYS_JOINED
    has_joined[n] = false;
#endif
#ifndef OLD_ANSWERS_COUNT
    forget_answers(n)
#endif
}

#define HEARS(a, n) :: d_step { is_settled(a) && serves(n) && clock[n] == clock[a] -> vouched[a * N + n] = true }
#define RETIRED(a, b) HEARS(a, 0) HEARS(a, 1) HEARS(a, b) \
    :: d_step { go_stale(a) } \
    :: d_step { is_stale[a] = false; follow(a); answer() } \
    :: d_step { is_settled(a) && vouchers(a) >= 2 -> has_joined[a] = true; answer() }

init {
    do
    :: d_step { for (i : 0 .. N - 1) { age(bar[i]) }; age(highest); answer() }
    :: d_step { source = HIGH + LOW - source; for (i : 0 .. N - 1) { follow(i) }; skip }
    :: d_step { is_settled(0) && is_settled(1) -> has_joined[0] = true; has_joined[1] = true; answer() }
    RETIRED(2, 3) RETIRED(3, 2)
    od
}
