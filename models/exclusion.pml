/*
 * How the clocks of three machines come to do without the disk of a silent one: see ordering/src/exclusion.rs.
 * What must hold: a new line begins above all that was told, although one machine is missing and one disk is old.
 *
 * Two machines give each stamp, and save it. One that excludes the other stamps only what the third has saved too.
 * A line begins without a machine if both others' disks show that they excluded it at one time.
 * Each machine decides for itself when to exclude and when to end that. Its disk lags behind its decisions.
 * One machine has its first disk or a later backup put back, in any order and any number of times.
 * The proofs that it then hears do not prolong its exclusion. With TELLS it is told what its disk had shown.
 *
 * Left out: how a clock joins (joining.pml), lanes, retired nodes and wrong counters.
 */
#define N 3
#ifndef TIMES
#define TIMES 3
#endif
/* The machine whose disk is put back, the other that stays, and the one that they may exclude. */
#define OLD 0
#define GONE 2
#define other(n) (1 - n)

#define FREE 0
#define EXCLUDES 1
#define ENDING 2

typedef Disk { byte time, state, since, upto }
Disk disk[N], backup;
byte recalled[2], shown_since, shown_upto;
byte state[2], since[2], proved[N];
bool is_doubted[2];
byte now, told;

#define max(a, b) ((a) > (b) -> (a) : (b))
#define min(a, b) ((a) < (b) -> (a) : (b))
#define copy(to, from) to.time = from.time; to.state = from.state; to.since = from.since; to.upto = from.upto
#ifdef MEMORY_RELEASES
#define has_ended(n) (state[n] != EXCLUDES)
#else
#define has_ended(n) (state[n] != EXCLUDES && disk[n].state != EXCLUDES)
#endif
#ifdef ENDS_ALONE
#define may_release(n) has_ended(n)
#else
#define may_release(n) (has_ended(n) && has_ended(other(n)))
#endif
#ifdef ANY_PERIODS
#define overlap true
#else
#define overlap (max(disk[0].since, disk[1].since) < min(disk[0].upto, disk[1].upto))
#endif
#ifdef ONE_DISK_IS_ENOUGH
#define is_excluded (disk[0].state == EXCLUDES || disk[1].state == EXCLUDES)
#else
#define is_excluded (disk[0].state == EXCLUDES && disk[1].state == EXCLUDES && overlap)
#endif

inline save(n) {
    disk[n].time = proved[n]; disk[n].state = state[n]; disk[n].since = since[n];
#ifdef PROOFS_PROLONG
    disk[n].upto = (state[n] == EXCLUDES -> proved[n] : 0);
#else
    disk[n].upto = (state[n] != EXCLUDES -> 0 : (is_doubted[n] -> recalled[n] : proved[n]));
#endif
#ifdef THE_ENDING_IS_UNSAVED
    disk[n].state = (state[n] == ENDING -> FREE : state[n])
#endif
}
inline restart(n) { proved[n] = disk[n].time; state[n] = disk[n].state; since[n] = disk[n].since }
inline reboot(n) { restart(n); is_doubted[n] = true; recalled[n] = disk[n].upto }
inline join(n) {
#ifndef AN_OLD_DISK_IS_FREE
    state[n] = (state[n] == FREE && !has_ended(other(n)) -> ENDING : state[n]);
#endif
    is_doubted[n] = false; recalled[n] = 0; proved[n] = now; save(n)
}

proctype machine(byte n) {
end:
    do
    :: d_step { now < TIMES && !is_doubted[0] && !is_doubted[1] ->
            now++; told = now; proved[0] = now; proved[1] = now; save(0); save(1) }
    :: d_step { now < TIMES && !is_doubted[n] && state[n] == FREE ->
            now++; told = now; proved[n] = now; save(n); disk[GONE].time = now }
    /* Proofs rise without stamps too. */
    :: d_step { now < TIMES && !is_doubted[n] -> now++; proved[n] = now }
    :: d_step { save(n) }
    :: d_step { !is_doubted[n] && state[n] != EXCLUDES -> state[n] = EXCLUDES; since[n] = now }
    :: d_step { state[n] == EXCLUDES -> state[n] = ENDING; since[n] = 0 }
    :: d_step { state[n] == ENDING && may_release(n) -> state[n] = FREE }
    :: d_step { restart(n) }
    :: d_step { reboot(n) }
    :: d_step { is_doubted[n] && n == OLD -> proved[n] = max(proved[0], proved[1]) }
    :: d_step { is_doubted[n] -> assert(max(max(proved[0], proved[1]), disk[GONE].time) >= told); join(n) }
    :: d_step { is_doubted[n] && is_excluded ->
#ifdef REACH
            assert(proved[OLD] >= told);
#endif
            assert(max(proved[0], proved[1]) >= told); join(n) }
    od
}

proctype operator() {
end:
    do
#ifdef TELLS
    :: d_step { disk[OLD].state == EXCLUDES -> shown_since = disk[OLD].since; shown_upto = disk[OLD].upto }
    :: d_step { is_doubted[OLD] && recalled[OLD] < shown_upto ->
            state[OLD] = EXCLUDES; since[OLD] = shown_since; recalled[OLD] = shown_upto;
            /* The teller has heard that proof, and its frame carries it. */
            proved[OLD] = max(proved[OLD], shown_upto) }
#else
    :: d_step { copy(backup, disk[OLD]) }
#endif
    :: d_step { copy(disk[OLD], backup); reboot(OLD) }
    :: d_step { disk[OLD].time = 0; disk[OLD].state = FREE; disk[OLD].since = 0; disk[OLD].upto = 0; reboot(OLD) }
    od
}

init { atomic { run machine(0); run machine(1); run operator() } }
