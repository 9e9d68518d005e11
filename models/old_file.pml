/*
 * Hosts that are restored with an old cluster file, and that no newer node reaches, ask their masters for the
 * newest epoch. The host here may be restored at any moment, also as a running process with answers on their way.
 *
 * A newer node has told all masters but FORGETFUL of them, which stand for those that were out of reach or have
 * rebooted since. The host waits for ENOUGH answers, so it is safe if that is more. The code also listens for 2 s,
 * in which any one master that remembers is enough. Left out: the census of the nodes, which `census.pml` has.
 */

#define MASTERS 5
#define ENOUGH 3
#ifndef FORGETFUL
#define FORGETFUL 2
#endif

bool has_moved;            /* The group has gone on under a newer file. */
bool is_restored;
bool remembers[MASTERS];
byte on_its_way[MASTERS];  /* An answer: 1 for the old epoch and 2 for the new, and 2 more if asked after the restore. */
byte heard[MASTERS];       /* 1 or 2 likewise. */

#define told(epoch) ((heard[0] == epoch) + (heard[1] == epoch) + (heard[2] == epoch) + (heard[3] == epoch) + (heard[4] == epoch))
#ifdef OLD_ANSWERS_COUNT
#define counts(answer) true
#else
#define counts(answer) (answer > 2 || !is_restored)
#endif
#ifdef MASTERS_ARE_NOT_ASKED
#define may_serve true
#else
#define may_serve (told(1) >= ENOUGH && told(2) == 0)
#endif

active [MASTERS] proctype master() {
end:
    do
    :: d_step { !on_its_way[_pid] -> on_its_way[_pid] = 1 + remembers[_pid] + 2 * is_restored }
    :: d_step { on_its_way[_pid] ->
            if
            :: counts(on_its_way[_pid]) -> heard[_pid] = 2 - on_its_way[_pid] % 2
            :: else
            fi;
            on_its_way[_pid] = 0 }
    od
}

active proctype host() {
    byte m;
    d_step { has_moved = true; for (m : FORGETFUL .. MASTERS - 1) { remembers[m] = true }; m = 0 };
    d_step { is_restored = true; for (m : 0 .. MASTERS - 1) { heard[m] = 0 }; m = 0 };
end:
    may_serve -> assert(!has_moved)
}
