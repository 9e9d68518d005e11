/*
 * A release, or `trust_disks`, on a volume that may have been put back with the master that shares it.
 *
 * The node confirms transfers, saves a rising count, and then tells that to its masters. Master 0 is on the same volume.
 * Master 1 is on the machine that dies. Any may reboot, and the last lies at will if LIAR is set. After the snapshot is
 * put back, the node hears any majority of them, and is released if none has a higher count than its disk.
 *
 * What must hold: a release loses no transfer, if TOLD masters had saved a count from after the snapshot. That takes
 * so many that every majority has one which is neither put back nor lying.
 *
 * Fewer told, and JUST_AFTER_THE_SNAPSHOT, are the limits: to all who answer, each such run is a plain reboot.
 */

#ifndef MASTERS
#define MASTERS 3
#endif
#ifndef TOLD
#define TOLD MASTERS
#endif
#ifdef ITS_OWN_MASTER_IS_ENOUGH
#define ENOUGH 1
#else
#define ENOUGH (MASTERS / 2 + 1)
#endif
#ifdef LIAR
#define lies(m) (m == MASTERS - 1)
#else
#define lies(m) false
#endif

byte saved, in_memory[MASTERS], on_disk[MASTERS];
bool has_snapshot, has_confirmed_since, is_down;
byte snapshot, snapshot_of_master;

active [MASTERS] proctype master() {
end:
    do
    :: d_step { !is_down && in_memory[_pid] < saved -> in_memory[_pid] = saved }
    :: d_step { on_disk[_pid] < in_memory[_pid] -> on_disk[_pid] = in_memory[_pid] }
#ifdef A_REBOOT_FORGETS
    :: d_step { in_memory[_pid] > 0 -> in_memory[_pid] = 0 }
#else
    :: d_step { on_disk[_pid] < in_memory[_pid] -> in_memory[_pid] = on_disk[_pid] }
#endif
    od
}

active proctype node() {
    byte m, told, answers;
    bool is_refused;
    do
    :: d_step { saved < 2 -> saved++ }
    :: d_step { !has_snapshot -> has_snapshot = true; snapshot = saved; snapshot_of_master = on_disk[0] }
    :: d_step { has_snapshot && !has_confirmed_since -> has_confirmed_since = true }
    :: has_snapshot -> break
    od;
    atomic {
        for (m : 0 .. MASTERS - 1) { told = told + (on_disk[m] > snapshot) };
        is_down = true; saved = snapshot; in_memory[0] = snapshot_of_master; on_disk[0] = snapshot_of_master
    }
    for (m : 0 .. MASTERS - 1) {
        if
        :: d_step { m != 1 -> answers++; is_refused = is_refused || in_memory[m] > saved }
        :: d_step { lies(m) -> answers++ }
        :: skip
        fi
    }
    answers >= ENOUGH && !is_refused;
#ifdef REACH
    assert(false);
#endif
#ifdef JUST_AFTER_THE_SNAPSHOT
    assert(!has_confirmed_since);
#endif
    assert(!has_confirmed_since || told < TOLD)
}
