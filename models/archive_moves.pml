/* Moves must not erase the last replica that can read all of its archive. See crates/store/src/book/replacing.rs.
 *
 * Nodes 0 to 2 vote, and each has objects of its own. There are two faults: any one node's objects are lost,
 * and any one voter loses its disk or is dropped. Any nodes may be drained, to nodes 3 and 4.
 * The store may be down at any time, so storing objects is never forced. Voters that have fallen behind may
 * then take unread copies, which together count as the second fault. So may any node that has no history.
 * A move removes a voter some time after a roll call has found that all others have stored their own objects.
 */
#define N 5
#define NONE N

bool votes[N], wanted[N], lost[N + 1], has_lost_objects, has_lost_voter, has_lagged;
/* Whose objects the node's stubs can be read from. */
byte objects[N];
/* The voter that the last roll call lets go, until the voters change. */
byte spared = NONE;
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
#define lacks_own(n) (votes[n] && n != a && objects[n] != n)
#define has_own(n) (votes[n] && n != a && objects[n] == n)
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
        :: !has_lost_voter && votes[a] && votes[b] && any(keeps_own) ->
            has_lagged = true; objects[a] = objects[b]
        :: !has_lost_voter && !has_lagged && votes[a] ->
            has_lost_voter = true; objects[a] = NONE;
            if :: votes[a] = false; spared = NONE :: true fi
        :: drains < 2 && wanted[a] -> wanted[a] = false; wanted[3 + drains] = true; drains++
        /* A copy that first stores objects of its own, or a replica that does so later. */
        :: wanted[a] && objects[a] == NONE && is_sound(b) || !lost[objects[a]] && !lost[a] && !any(names_a) ->
            objects[a] = a
        /* A copy that does not. */
        :: wanted[a] && objects[a] == NONE && votes[b] -> objects[a] = objects[b]
        :: wanted[a] && !votes[a] && objects[a] != NONE && voters <= 3 -> votes[a] = true; spared = NONE
#if defined(NO_ROLL_CALL)
        :: is_leaving(a) -> spared = a
#elif defined(ONE_ANSWER_IS_ENOUGH)
        :: is_leaving(a) && any(has_own) -> spared = a
#else
        :: is_leaving(a) && !any(lacks_own) -> spared = a
#endif
        :: spared == a && voters > 3 -> votes[a] = false; spared = NONE
        :: true
        fi;
        assert(any(is_sound));
        a = 0; b = 0
    }
    od
}
