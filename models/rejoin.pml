/*
 * Rule 4(a): three Raft replicas, any of which may restart, and one of which may come back on an
 * earlier copy of its disk.
 *
 * A message and its answer are one step, which is what boot ids buy: nothing crosses a restart in
 * flight. What a candidate or leader has already counted does outlive the voter's disk, and that is
 * the danger. An append brings a follower level with the leader in one step.
 *
 * Left out: path (b) and changes of membership, which the simulator covers.
 */

#define N 3
#ifndef TERMS
#define TERMS 3
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#define NOBODY N
#define EVERYONE 7

/* A log is its entries' terms, two bits each, the newest lowest. */
typedef Disk { byte term; byte vote = NOBODY; byte log; byte length }
Disk disk[N], copy;
bool copied, restored;
byte restarts;

mtype = { follower, candidate, leader, held };
mtype role[N] = follower;
byte counted[N]; /* Who voted for a candidate, or who has answered a poll. */
byte bar[N];     /* The best log reported: this replica supports none behind it. */
byte round[N];   /* The best log reported in the round under way. */
byte mute[N];    /* It votes only in terms above this. */

byte elected;    /* The terms that have had a leader. */
byte safe_log, safe_length, safe_term; /* The longest log known to be committed, and since when. */

#define max(a, b) ((a) > (b) -> (a) : (b))
#define rank(r) ((disk[r].log & 3) * 4 + disk[r].length)
#define holds_committed(r) (disk[r].length >= safe_length && disk[r].log >> 2 * (disk[r].length - safe_length) == safe_log)

inline hear(who, heard) {
    if
    :: heard > disk[who].term ->
        disk[who].term = heard; disk[who].vote = NOBODY;
        if
        :: role[who] == candidate || role[who] == leader -> role[who] = follower; counted[who] = 0
        :: else
        fi
    :: else
    fi
}

inline restart(who) {
    bar[who] = 0; round[who] = 0; mute[who] = 0; counted[who] = 0;
#ifdef NO_HOLD
    role[who] = follower
#else
    role[who] = held
#endif
}

/* What replica r does to, or asks of, its peer p. */
proctype pair(byte r, p) {
end:
    do
    :: d_step { role[r] == candidate && role[p] != held && disk[p].term <= disk[r].term ->
            hear(p, disk[r].term);
            if
            :: disk[p].vote == NOBODY && disk[r].term > mute[p] && rank(r) >= max(rank(p), bar[p]) ->
                disk[p].vote = r;
                role[r] = leader; counted[r] = 0; round[r] = 0;
                assert(!(elected & 1 << disk[r].term));                  /* One leader a term. */
                assert(disk[r].term < safe_term || holds_committed(r));  /* Nothing committed is lost. */
                elected = elected | 1 << disk[r].term
            :: else
            fi }
    :: d_step { role[r] == leader && role[p] != held && disk[p].term <= disk[r].term ->
            hear(p, disk[r].term);
            if
            :: role[p] == candidate -> role[p] = follower
            :: else
            fi;
            if
            :: disk[r].length > 0 && (disk[r].log & 3) == disk[r].term ->
                disk[p].log = disk[r].log; disk[p].length = disk[r].length;
                assert(holds_committed(r));                              /* Commits never fork. */
                safe_term = (disk[r].length > safe_length -> disk[r].term : safe_term);
                safe_log = disk[r].log; safe_length = disk[r].length;
                if
                :: rank(p) >= bar[p] -> bar[p] = 0; round[p] = 0; counted[p] = 0
                :: else
                fi
            :: else
            fi }
    /* A poll. Even a held peer answers. Until it has caught up, a complete round replaces the bar. */
    :: d_step { (role[r] == held || (role[r] == follower && bar[r] > rank(r))) && !(counted[r] & 1 << p) ->
            counted[r] = counted[r] | 1 << p;
            round[r] = max(round[r], rank(p));
#ifndef KEEP_OLD_TERM
            hear(r, disk[p].term);
#endif
            if
#ifdef ONE_ANSWER_IS_ENOUGH
            :: true ->
#else
            :: (counted[r] | 1 << r) == EVERYONE ->
#endif
#ifndef NO_BAR
                bar[r] = (round[r] > rank(r) -> round[r] : 0);
#endif
#ifndef VOTE_IN_SAME_TERM
                mute[r] = (role[r] == held -> disk[r].term : mute[r]);
#endif
                role[r] = follower; counted[r] = 0; round[r] = 0
            :: else
            fi }
    od
}

proctype replica(byte r) {
end:
    do
    :: d_step { (role[r] == follower || role[r] == candidate) && disk[r].term < TERMS && rank(r) >= bar[r] ->
            disk[r].term++; disk[r].vote = r; role[r] = candidate }
    :: d_step { role[r] == leader && disk[r].length < ENTRIES ->
            disk[r].log = disk[r].log << 2 | disk[r].term; disk[r].length++ }
    :: d_step { restarts < RESTARTS -> restarts++; restart(r) }
    :: d_step { r == 0 && !copied ->
            copied = true;
            copy.term = disk[r].term; copy.vote = disk[r].vote; copy.log = disk[r].log; copy.length = disk[r].length }
    :: d_step { r == 0 && copied && !restored ->
            restored = true;
            disk[r].term = copy.term; disk[r].vote = copy.vote; disk[r].log = copy.log; disk[r].length = copy.length;
            copy.term = 0; copy.vote = NOBODY; copy.log = 0; copy.length = 0;
            restart(r) }
    od
}

init {
    atomic {
        run replica(0); run replica(1); run replica(2);
        run pair(0, 1); run pair(0, 2); run pair(1, 0); run pair(1, 2); run pair(2, 0); run pair(2, 1)
    }
}
