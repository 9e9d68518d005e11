/*
 * Two commands each try to add a node to one epoch of the cluster file, so both want the same number.
 * Any call may be lost or late, and a command may stop at any step, or begin again with a higher ballot.
 * One change must be chosen. If a node loses its vote with its disk, both may be: then the two new nodes,
 * which stand for one voter, must not both be let into the old nodes' group.
 *
 * Left out: the unequal votes of new nodes, which are fixed by the epoch, and relays. A node that loses
 * its vote keeps its file: one that loses both may back each new node in turn, and `rejoin.pml` has such twins.
 */

#define NODES 3
#ifndef BALLOTS
#define BALLOTS 3
#endif
#ifndef LOSSES
#define LOSSES 0
#endif

byte promised[NODES], accepted[NODES], value[NODES];
byte file[NODES];     /* The change that each node follows, or 0. */
bool has_keys[3];     /* By change. */
byte losses;

#define follow(change) ((file[0] == change) + (file[1] == change) + (file[2] == change))
/* Whether a node that follows a change counts another's wish for the new number as a wish for its own node. */
#ifdef NUMBERS_ARE_ENOUGH
#define backers(change) (follow(1) + follow(2))
#else
#define backers(change) follow(change)
#endif
#define may_join(change) (has_keys[change] && follow(change) > 0 && 2 * backers(change) > NODES)

#ifdef ONE_TAKER_IS_ENOUGH
#define is_enough(count) (count > 0)
#else
#define is_enough(count) (2 * count > NODES)
#endif

active [2] proctype command() {
    byte ballot = _pid + 1, node, count, best, change;
    do
    :: ballot > BALLOTS -> break
    :: else ->
        atomic { node = 0; count = 0; best = 0; change = _pid + 1 }
        do
        :: d_step { node < NODES && ballot >= promised[node] ->
#ifndef NO_PROMISE
                promised[node] = ballot;
#endif
#ifndef IGNORES_EARLIER_VOTES
                if :: accepted[node] > best -> best = accepted[node]; change = value[node] :: else fi;
#endif
                count++; node++ }
        :: d_step { node < NODES -> node++ }
        :: node == NODES -> break
        od;
        if
        :: atomic { is_enough(count) -> node = 0; count = 0; best = 0 }
#ifdef KEYS_COME_FIRST
            has_keys[change] = true;
#endif
            do
            :: d_step { node < NODES && ballot >= promised[node] ->
                    promised[node] = ballot; accepted[node] = ballot; value[node] = change;
                    count++; node++ }
            :: d_step { node < NODES -> node++ }
            :: node == NODES -> break
            od;
            has_keys[change] = has_keys[change] || is_enough(count)
        :: else
        fi;
        d_step { ballot = ballot + 2; node = 0; count = 0; best = 0; change = 0 }
    od
}

active proctype world() {
    byte node;
    bool has_joined[3];
end:
    do
    :: atomic { select(node : 0 .. NODES - 1);
            if
            :: !file[node] && has_keys[1] -> file[node] = 1
            :: !file[node] && has_keys[2] -> file[node] = 2
            :: losses < LOSSES -> losses++; promised[node] = 0; accepted[node] = 0; value[node] = 0
            :: skip
            fi;
            node = 0;
            has_joined[1] = has_joined[1] || may_join(1);
            has_joined[2] = has_joined[2] || may_join(2);
            assert(losses || !(has_keys[1] && has_keys[2]));
            assert(!(has_joined[1] && has_joined[2])) }
    od
}
