/*
 * A census that need not hear every node.
 *
 * Hosts that are restored with an old cluster file can form a group that has since moved away. So replicas that
 * recover together first ask the nodes of their file whether any has a newer one. They do without MISSED of them,
 * and no group moves by a file until all but UNTOLD of the nodes have saved it.
 * What must hold: the census is fooled only if at least half of the machines were restored.
 *
 * MISSED is under a third, so that one region of three is sure to be heard if it has written off the others.
 * Left out: the masters and the old voters' logs, which can only add to those that know.
 */

#ifndef NODES
#define NODES 6
#endif
/* NODES is the size of the old file. The share must hold of its nodes, however many the newer file has. */
#ifdef COUNTS_IN_A_GROWN_FILE
#define UNTOLD (3 * NODES / 2 - (3 * NODES - 1) / 3)
#endif
#ifndef MISSED
#define MISSED ((NODES - 1) / 3)
#endif
#ifndef UNTOLD
#define UNTOLD (NODES / 2 - (NODES - 1) / 3)
#endif

byte untold, missed, restored;

init {
    byte n;
    bool is_told, is_restored, answers;
    for (n : 0 .. NODES - 1) {
        atomic {
            if :: is_told = true :: is_told = false fi;
            if :: is_restored = true :: is_restored = false fi;
            if :: answers = true :: answers = false fi;
            /* The census goes on only if this node does not speak of the newer file. */
            !(is_told && answers) || is_restored;
            untold = untold + !is_told; missed = missed + !answers; restored = restored + is_restored
        }
    }
#ifdef REACH
    assert(untold > UNTOLD || missed > MISSED);
#endif
    assert(untold > UNTOLD || missed > MISSED || 2 * restored >= NODES)
}
