/*
 * How a clock that has started or stepped comes to serve, for four machines: see ordering/src/joining.rs.
 * What must hold: no stamp is below a time that any gate has let out.
 *
 * Times are held relative to a perfect counter, so a clock is just its line. One that is paused, deaf or cut off does nothing.
 * Any clock may begin a new run at any moment. Machine 0 has the wrong counter: it moves unnoticed, and always counts as joined.
 * Machines 1 and 2 take answers one by one, in rounds of any length. Machine 3 does it in one step, and with SLOW so does 2.
 * A machine's bar is only the highest time that it has let out itself, as a front or as a witness.
 * The one excuse is the wrong counter, together with the one machine that the second rule leaves behind.
 *
 * Without SLOW a machine joins by two that have joined, or by all but one. The sources do anything.
 * With SLOW it may also join by a majority that waits. The sources then step once, runs begin only on their line, and no other run
 * outlasts the step by HOLDOVER. Any two machines are then a majority of every group, and every bar covers the old line up to the step.
 * That is the wait for the holdover, which also covers a wrong counter in the majority. support.pml has the rest of the third rule.
 *
 * Left out: widths and round trips, which are in late.pml; how ordering/src/past.rs keeps a bar; progress.
 * BAR_IS_UNSAVED lets a restart forget the bar. REACH must fail too: it shows that a lower line does come to serve.
 */
#define N 4
#define LOW 0
#define HIGH 2
#define HOLDOVER 2
#ifdef SHORT_WAIT
#define WAIT (HOLDOVER - 1)
#else
#define WAIT HOLDOVER
#endif

/* What an asker has from another machine in this round. */
#define NOTHING 0
#define AGREES 1
#define VOUCHES 2

byte clock[N] = HIGH, bar[N], highest, heard[N * N];
bool has_joined[N] = true, is_left[N];
bool pauses[N * N];  /* That machine's run is newer than this asker's round. By when it asks or answers, the round is too late for all but one to count. */
bool is_late[N];
byte source = HIGH, old_runs_last, wait[N];  /* For SLOW. A wait is over at 1, and has not begun at 0. */
bool has_stepped;
hidden byte i, j;

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define age(t) t = (t > 0 -> t - 1 : 0)
#define from(a, n) heard[(a) * N + (n)]
#ifdef NO_BAR
#define is_above(n) true
#else
#define is_above(n) (clock[n] >= bar[n])
#endif
#ifdef NO_JOINING
#define serves(n) is_above(n)
#else
#define serves(n) (has_joined[n] && is_above(n))
#endif
#define agrees(n, a) (n != a && is_above(n) && is_above(a) && clock[n] == clock[a])
#define count(a, least) ((from(a, 0) >= least) + (from(a, 1) >= least) + (from(a, 2) >= least) + (from(a, 3) >= least))
#ifdef ONE_VOUCHER
#define VOUCHERS 1
#else
#define VOUCHERS 2
#endif
#ifdef TWO_MISSING
#define MISSING 2
#else
#define MISSING 1
#endif
/* It is left behind, or the wrong machine has just told an asker that they are both on another line. */
#define leaves(a, n) (!is_late[a] && from(a, 0) >= AGREES && clock[a] != clock[n])
#ifdef NO_EXCUSE
#define is_excused(n) false
#else
#define is_excused(n) (is_left[n] || leaves(1, n) || leaves(2, n))
#endif

/* Any two machines that serve stamp a request, and then let out all that they can. */
inline answer() {
    for (i : 0 .. N - 1) {
        for (j : 0 .. N - 1) {
            if
            :: i < j && serves(i) && serves(j) && !(i == 0 && is_excused(j)) ->
                assert(max(clock[i], clock[j]) >= highest);
#ifdef REACH
                assert(i == 0 || max(clock[i], clock[j]) > LOW);
#endif
                highest = max(highest, min(clock[i], clock[j]));
                bar[i] = max(bar[i], min(clock[i], clock[j]));
                bar[j] = max(bar[j], min(clock[i], clock[j]))
            :: else
            fi
        }
    };
    skip
}
inline begin_round(a) { for (i : 0 .. N - 1) { from(a, i) = NOTHING; pauses[(a) * N + i] = false }; is_late[a] = false }
inline new_run(n, to) {
    clock[n] = to; is_left[n] = false; begin_round(n);
#ifdef WAIT_FROM_RUN
    wait[n] = WAIT + 1;
#else
    wait[n] = 0;
#endif
#ifdef BAR_IS_UNSAVED
    bar[n] = LOW;
#endif
#ifndef RUN_IS_KEPT
    has_joined[n] = false;
#endif
#ifndef NO_PAUSE
    for (i : 1 .. 2) { pauses[i * N + n] = (i != n && !has_joined[i]) };
#endif
    skip
}
inline end_pause(n) { for (j : 1 .. 2) { if :: pauses[j * N + n] -> is_late[j] = true :: else fi }; skip }
inline hear(a, n) { from(a, n) = (agrees(n, a) -> (has_joined[n] && !is_left[n] -> VOUCHES : AGREES) : NOTHING) }
inline join(a) { has_joined[a] = true; wait[a] = 0; begin_round(a); answer() }
inline join_all_but_one(a) {
    for (i : 1 .. N - 1) { is_left[i] = (clock[i] != clock[a] && i != a && from(a, i) < AGREES) };
    join(a)
}

#ifdef SLOW
#define RUNS(n) :: d_step { new_run(n, source); answer() }
#define has_majority(a) (agrees(0, a) || agrees(1, a) || agrees(2, a) || agrees(3, a))
#define WAITS(a) :: d_step { !has_joined[a] && wait[a] == 0 && has_majority(a) -> wait[a] = WAIT + 1 } \
    :: d_step { !has_joined[a] && wait[a] == 1 && has_majority(a) -> end_pause(a); join(a) }
#else
#define RUNS(n) :: d_step { new_run(n, LOW); answer() } :: d_step { new_run(n, HIGH); answer() }
#define WAITS(a)
#endif
#define SLIP(n, to) :: d_step { clock[n] = to; answer() }
#define HEAR(a, n) :: d_step { !has_joined[a] && from(a, n) == NOTHING && agrees(n, a) -> end_pause(a); is_late[a] = is_late[a] || pauses[a * N + n]; hear(a, n) }
#define ASKS(a, b, c) HEAR(a, 0) HEAR(a, b) HEAR(a, c) :: d_step { begin_round(a); answer() } \
    :: d_step { count(a, VOUCHES) >= VOUCHERS -> join(a) } \
    :: d_step { !is_late[a] && count(a, AGREES) >= N - 1 - MISSING -> join_all_but_one(a) }
#define vouches(n, a) (agrees(n, a) && has_joined[n] && !is_left[n])
#define IN_PAUSE(a) :: d_step { !has_joined[a] && vouches(0, a) + vouches(1, a) + vouches(2, a) + vouches(3, a) >= VOUCHERS -> join(a) }
#define AT_ONCE(a, b, c) :: d_step { !has_joined[a] -> end_pause(a); hear(a, 0); hear(a, b); hear(a, c); \
    if :: count(a, VOUCHES) >= VOUCHERS -> join(a) \
    :: else -> if :: count(a, AGREES) >= N - 1 - MISSING -> join_all_but_one(a) :: else -> begin_round(a) fi fi }

init {
    d_step { answer() };
    do
    :: d_step {
            for (i : 0 .. N - 1) { age(bar[i]); wait[i] = (wait[i] > 1 -> wait[i] - 1 : wait[i]) };
            age(highest); age(old_runs_last);
#ifdef SLOW
            for (j : 1 .. N - 1) { if :: old_runs_last == 0 && clock[j] != source -> new_run(j, source) :: else fi };
#endif
            answer() }
#ifdef SLOW
    :: d_step { !has_stepped ->
            has_stepped = true; source = HIGH + LOW - source; old_runs_last = HOLDOVER;
            for (i : 0 .. N - 1) { bar[i] = max(bar[i], HIGH + LOW - source) }; answer() }
    :: d_step { !has_stepped && source == HIGH && highest == HIGH && has_joined[1] && has_joined[2] && has_joined[3] ->
            /* So that the one step may be forward. */
            source = LOW; highest = LOW; for (i : 0 .. N - 1) { clock[i] = LOW; bar[i] = LOW }; skip }
#endif
    RUNS(1) RUNS(2) RUNS(3) WAITS(1) WAITS(2) WAITS(3)
#ifdef JOINS_IN_PAUSE
    IN_PAUSE(1) IN_PAUSE(2) IN_PAUSE(3)
#endif
    SLIP(0, LOW) SLIP(0, HIGH)
#ifdef TWO_WRONG
    SLIP(1, LOW)
#endif
    ASKS(1, 2, 3) AT_ONCE(3, 1, 2)
#ifdef SLOW
    AT_ONCE(2, 1, 3)
#else
    ASKS(2, 1, 3)
#endif
    od
}
