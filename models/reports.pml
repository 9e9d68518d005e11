/* Which reports may end a recovery, when five replicas have bad disks in turn.
 *
 * rejoin.pml is too large for that, so this has one commit and no elections. The commit was on replicas
 * 0, 1 and 2. Replica 0 has lost it, and collects a report from each of the others. Meanwhile these may
 * lose it too and get it back, as long as only one of them is without it at a time. A report may be
 * late by any amount. Replica 0 must not end its recovery with a bar below the commit. Replica 3 stands for both
 * of those that never had it.
 */
#define LOSSES 3

bool has[4], is_bad[4];
byte life[4], losses, round;
/* One report of each that is on its way, and the newest that has come. */
typedef Report { bool exists; bool has_it; byte of_life; byte to_round }
Report sent[4], heard[4];

#ifdef ANY_MIX_IS_A_ROUND
#define COUNTS(i) heard[i].exists
#else
#define COUNTS(i) (heard[i].exists && heard[i].to_round == round)
#endif
#ifdef REPORTS_NAME_NO_LIFE
#define IS_NEW(i) (!heard[i].exists)
#else
#define IS_NEW(i) (!heard[i].exists || heard[i].of_life != sent[i].of_life)
#endif

proctype Peer(byte me) {
    do
    :: d_step { has[me] && !is_bad[1] && !is_bad[2] && losses < LOSSES ->
            has[me] = false; is_bad[me] = true; life[me]++; losses++ }
    :: d_step { is_bad[me] -> has[me] = true; is_bad[me] = false }
    :: d_step { !sent[me].exists ->
            sent[me].exists = true; sent[me].has_it = has[me];
            sent[me].of_life = life[me]; sent[me].to_round = round }
    :: d_step { sent[me].exists ->
            if :: IS_NEW(me) -> round++ :: else fi;
            heard[me].exists = true; heard[me].has_it = sent[me].has_it;
            heard[me].of_life = sent[me].of_life; heard[me].to_round = sent[me].to_round;
            sent[me].exists = false; sent[me].has_it = false;
            sent[me].of_life = 0; sent[me].to_round = 0 }
    od
}

init {
    atomic { has[1] = true; has[2] = true; run Peer(1); run Peer(2); run Peer(3) }
    atomic { COUNTS(1) && COUNTS(2) && COUNTS(3) -> assert(heard[1].has_it || heard[2].has_it) }
}
