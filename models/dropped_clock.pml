/*
 * A design that nodes do not run yet: the clocks of three machines do without one whose replicas were dropped.
 *
 * Two machines let out each answer, and save its time as their proof. After a power cut the sources may have
 * stepped back, so a new line must begin above the proofs. One disk may be old, and nobody can tell which,
 * so beside a missing machine no line can begin today. Here it can if the missing one is dropped.
 *
 * A drop and its undoing are each one step of the two machines that stay. The log's commit is not such a step,
 * since the dropped machine may be part of its majority. So the clocks need an exchange of their own.
 * Left out: how a clock joins (joining.pml), and more machines, where `support` must count only voters.
 */

#define N 3
#define TIMES 3
#define NOBODY N
#define max(a, b) ((a) > (b) -> (a) : (b))

/* On disk. Each change of members has a number, so the newer of two can be told. */
typedef Disk { byte proof, dropped = NOBODY, changes }
Disk disk[N], backup;
byte backed_up = NOBODY;
bool is_recovering[N], is_old;
byte told, changes;

hidden byte i, newest;

#define copy(to, from) to.proof = from.proof; to.dropped = from.dropped; to.changes = from.changes
#ifdef A_RECOVERING_MACHINE_WITNESSES
#define has_recovered(n) true
#else
#define has_recovered(n) !is_recovering[n]
#endif
#ifdef THE_DROPPED_WITNESSES
#define accepts(n, p) has_recovered(n)
#else
#define accepts(n, p) (has_recovered(n) && disk[n].dropped != p)
#endif

inline change(n, p, to) {
    changes++;
    disk[n].dropped = to; disk[n].changes = changes;
#ifdef ONE_MACHINE_READMITS
    disk[p].dropped = (to == NOBODY -> disk[p].dropped : to); disk[p].changes = (to == NOBODY -> disk[p].changes : changes)
#elif defined(THE_COMMIT_IS_THE_DROP)
    /* The third machine acknowledged its own drop, and p has not heard of it. */
    disk[p].dropped = (to == NOBODY -> to : disk[p].dropped); disk[p].changes = (to == NOBODY -> changes : disk[p].changes)
#else
    disk[p].dropped = to; disk[p].changes = changes
#endif
}

proctype pair(byte n, p) {
end:
    do
    :: d_step { told < TIMES && accepts(n, p) && accepts(p, n) -> told++; disk[n].proof = told; disk[p].proof = told }
    :: d_step { changes < 3 && !is_recovering[n] && !is_recovering[p] && disk[n].dropped == NOBODY && disk[p].dropped == NOBODY ->
            change(n, p, N - n - p);
#ifndef THE_DROP_SHARES_NO_PROOF
            disk[n].proof = max(disk[n].proof, disk[p].proof); disk[p].proof = disk[n].proof
#endif
        }
    :: d_step { changes < 3 && !is_recovering[n] && !is_recovering[p] && disk[n].dropped == N - n - p && disk[p].dropped == N - n - p ->
            change(n, p, NOBODY) }
    /* n begins a line, having heard p and perhaps the third. */
    :: d_step { is_recovering[n] && disk[(disk[p].changes > disk[n].changes -> p : n)].dropped == N - n - p ->
#ifdef REACH
            assert(!is_old);
#endif
            newest = (disk[p].changes > disk[n].changes -> p : n);
            disk[n].dropped = disk[newest].dropped; disk[n].changes = disk[newest].changes;
            disk[n].proof = max(disk[n].proof, disk[p].proof);
            assert(disk[n].proof >= told);
            is_recovering[n] = false; is_old = is_old && n != backed_up }
    od
}

proctype machine(byte n) {
end:
    do
    :: d_step { is_recovering[n] ->
            newest = n;
            for (i : 0 .. N - 1) {
                disk[n].proof = max(disk[n].proof, disk[i].proof);
                newest = (disk[i].changes > disk[newest].changes -> i : newest)
            }
            disk[n].dropped = disk[newest].dropped; disk[n].changes = disk[newest].changes;
            assert(disk[n].proof >= told);
            is_recovering[n] = false; is_old = is_old && n != backed_up }
    :: d_step { is_recovering[n] = true }
    :: d_step { !is_old -> copy(backup, disk[n]); backed_up = n }
    :: d_step { backed_up == n -> copy(disk[n], backup); is_recovering[n] = true; is_old = true }
    od
}

init {
    byte n, p;
    atomic {
        for (n : 0 .. N - 1) {
            run machine(n);
            for (p : 0 .. N - 1) {
                if
                :: n != p -> run pair(n, p)
                :: else
                fi
            }
        }
    }
}
