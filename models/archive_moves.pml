/* Moves must not erase the last replica that can read all of its archive. See crates/store/src/book/replacing.rs.
 *
 * Nodes 0 to 2 vote, and each has objects of its own. There are two faults: any one node's objects are lost,
 * and any one voter loses its disk or is dropped. Any nodes may be drained, to nodes 3 and 4.
 * The store may be down at any time, so storing objects is never forced. Voters that have fallen behind may
 * then take unread copies, which together count as the second fault. archive.pml has their announcements.
 */
#define N 5
#define NONE N

bool votes[N], wanted[N], lost[N + 1], has_lost_objects, has_lost_voter, has_lagged;
/* Whose objects the node's stubs can be read from. */
byte objects[N];
byte drains, a, b;

#define any(is) (is(0) || is(1) || is(2) || is(3) || is(4))
#define is_sound(n) (votes[n] && !lost[objects[n]])
#define is_leaving(n) (votes[n] && !wanted[n])
#ifdef NO_THIRD_VOTER
#define keeps_own(n) true
#else
#define keeps_own(n) (votes[n] && wanted[n] && n != a && objects[n] != NONE && objects[n] != objects[b])
#endif
/* New objects never have the names of others, so a number that is in use cannot stand for them. */
#define names_a(n) (objects[n] == a)
#define voters (votes[0] + votes[1] + votes[2] + votes[3] + votes[4])

active proctype world() {
    atomic {
        lost[NONE] = true;
        for (a : 0 .. N - 1) { votes[a] = (a < 3); wanted[a] = (a < 3); objects[a] = (a < 3 -> a : NONE) }
    }
    do
    :: atomic {
        select(a : 0 .. 4);
        select(b : 0 .. 4);
        if
        :: !has_lost_objects -> has_lost_objects = true; lost[a] = true
        :: !has_lost_voter && votes[a] && votes[b] && any(keeps_own) && !any(is_leaving) ->
            has_lagged = true; objects[a] = objects[b]
        :: !has_lost_voter && !has_lagged && votes[a] ->
            has_lost_voter = true; objects[a] = NONE;
            if :: votes[a] = false :: true fi
        :: drains < 2 && wanted[a] -> wanted[a] = false; wanted[3 + drains] = true; drains++
        /* A copy that first stores objects of its own, or a replica that does so later. */
        :: wanted[a] && objects[a] == NONE && is_sound(b) || !lost[objects[a]] && !lost[a] && !any(names_a) ->
            objects[a] = a
        /* A copy that does not. */
#if defined(MOVES_UNREAD)
        :: wanted[a] && objects[a] == NONE && votes[b] -> objects[a] = objects[b]
#elif defined(MOVES_ONLY_READ)
        :: wanted[a] && objects[a] == NONE && is_sound(b) -> objects[a] = objects[b]
#endif
        :: wanted[a] && objects[a] == NONE && votes[b] && (votes[a] || !any(is_leaving)) ->
            objects[a] = objects[b]
        :: wanted[a] && objects[a] != NONE && voters <= 3 -> votes[a] = true
        :: is_leaving(a) && voters > 3 -> votes[a] = false
        :: true
        fi;
        assert(any(is_sound));
        a = 0; b = 0
    }
    od
}
