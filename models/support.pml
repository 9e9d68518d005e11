/*
 * How a line begins without machines that nobody can reach: see ordering/src/support.rs, and the last two rules in joining.rs.
 * What must hold: no stamp is below a time that any gate has let out.
 *
 * As in joining.pml a clock is just its line, and any clock may begin a new run at any moment. Here that is on either line, and an
 * old run may last for ever. So the sources may step any number of times, and each clock may hear of any of those steps.
 * Machines 0 to 2 are the one group's wanted nodes, and 3 stands for two spare machines that do everything together.
 * So support is two wanted nodes, or one and the spares. A quorum is all three wanted nodes, or two and the spares.
 * A machine's bar is what it has let out, and what it had saved when it gave support.
 *
 * Left out: wrong counters and the length of a round, which are in joining.pml; changes of the cluster file; progress.
 * REACH must fail: it shows that a quorum does begin a lower line while two machines are still on the higher.
 */
#define N 4
#define SPARES 3
#define LOW 0
#ifndef SUPPORT
#define SUPPORT 1  /* It then lapses at every tick. With 2 it can be renewed in time. */
#endif
#ifndef RESUMES
#define RESUMES 0  /* The last rule triples the states, so it has runs of its own. */
#endif
#define HIGH (SUPPORT + 1)
#ifdef SHORT_WAIT
#define WAIT (SUPPORT - 1)
#else
#define WAIT SUPPORT
#endif

byte clock[N] = HIGH, bar[N], highest;
byte support[N] = SUPPORT;  /* The ticks that it has left. */
byte settled[N] = WAIT + 1; /* One more than the ticks for which it has been above its bar in this run. */
bool has_joined[N] = true;
bool had_joined[N] = RESUMES;  /* In this run, although its support may have lapsed since. */
hidden byte i, j;

#define max(a, b) ((a) > (b) -> (a) : (b))
#define age(t) t = (t > 0 -> t - 1 : 0)
#define is_above(n) (clock[n] >= bar[n])
#define agrees(n, a) (is_above(n) && is_above(a) && clock[n] == clock[a])
#define serves(n) (has_joined[n] && is_above(n) && support[n] > 0)
#ifdef ONLY_ASKER_WAITS
#define waited(n, a) agrees(n, a)
#else
#define waited(n, a) (agrees(n, a) && settled[n] > WAIT)
#endif
#define vouches(n, a) ((agrees(n, a) && has_joined[n]) * (n == SPARES -> 2 : 1))

inline answer() {
    for (i : 0 .. N - 1) {
        if :: settled[i] == 0 && is_above(i) -> settled[i] = 1 :: else fi;
        for (j : 0 .. N - 1) {
            if
            :: (i < j || i == SPARES && j == SPARES) && serves(i) && serves(j) && clock[i] == clock[j] ->
                assert(clock[i] >= highest);
#ifdef REACH
                assert(clock[i] == HIGH || clock[SPARES] == LOW);
#endif
                highest = clock[i]; bar[i] = clock[i]; bar[j] = clock[j]
            :: else
            fi
        }
    };
    skip
}
inline supported(a, m, n) {
    support[a] = SUPPORT;
#ifndef SUPPORT_IS_UNSAVED
    bar[m] = clock[m]; bar[n] = clock[n];
#endif
    answer()
}

#define RUN(a, to) :: d_step { clock[a] = to; has_joined[a] = false; had_joined[a] = false; support[a] = 0; settled[a] = 0; answer() }
#define PAIR(a, m, n) :: d_step { agrees(m, a) && agrees(n, a) -> supported(a, m, n) }
#define is_quorum(a) (waited(0, a) + waited(1, a) + waited(2, a) + waited(SPARES, a) >= 3)
#define ADOPT(a, n) :: d_step { agrees(n, a) && support[n] > support[a] -> support[a] = support[n]; answer() }
#ifdef ANY_RUN_RESUMES
#define kept(n, a) agrees(n, a)
#else
#define kept(n, a) (agrees(n, a) && had_joined[n])
#endif
#define may_resume(a) (had_joined[a] && kept(0, a) + kept(1, a) + kept(2, a) + kept(SPARES, a) >= 2)
#define JOIN(a, rule) :: d_step { !has_joined[a] && support[a] > 0 && rule -> has_joined[a] = true; had_joined[a] = RESUMES; answer() }
#define MACHINE(a, b, c, d) RUN(a, LOW) RUN(a, HIGH) PAIR(a, 0, 1) PAIR(a, 0, 2) PAIR(a, 1, 2) \
    PAIR(a, 0, SPARES) PAIR(a, 1, SPARES) PAIR(a, 2, SPARES) ADOPT(a, b) ADOPT(a, c) ADOPT(a, d) \
    JOIN(a, settled[a] > WAIT && is_quorum(a)) JOIN(a, vouches(b, a) + vouches(c, a) + vouches(d, a) >= 2) JOIN(a, may_resume(a))

init {
    d_step { answer() };
    do
    :: d_step {
            age(highest);
            for (i : 0 .. N - 1) {
                age(bar[i]);
#ifndef NO_SUPPORT
                age(support[i]);
#endif
#ifndef LAPSE_IS_FORGIVEN
                has_joined[i] = has_joined[i] && support[i] > 0;
#endif
                if :: settled[i] > 0 && settled[i] <= WAIT -> settled[i]++ :: else fi
            };
            answer() }
    MACHINE(0, 1, 2, 3) MACHINE(1, 0, 2, 3) MACHINE(2, 0, 1, 3) MACHINE(3, 0, 1, 2)
    od
}
