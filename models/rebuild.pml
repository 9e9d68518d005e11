/*
 * Rebuilding before serving. It is a design that has not been built: see journal/rebuild-before-serving.md.
 *
 * Group 0 owns a transfer with a leg in each of three groups, and every Prepare carries all of it. Frames may
 * come at any later time. Each of two write-offs takes any groups back to any state that they have ever had.
 * Those stay closed. The command fences each live group, which then ignores the closed groups' old frames, and
 * reads what it has. It then writes the transfer into all the closed groups or none, and tells the live ones.
 *
 * Checked: once no group is closed or undecided, all have posted the transfer or none has. A transfer that was
 * confirmed is lost only if one write-off takes it from all its groups.
 */

#define GROUPS 3
#define UNSEEN 0
#define PREPARED 1
#define POSTED 2
#define ABORTED 3

byte state[GROUPS], has_had[GROUPS] = 1 << UNSEEN;
/* Sets of groups. A write-off takes a vote that its owner has counted only with that owner. */
byte closed, fenced, read, voted, counted;
/* What the command has read, as a set of states. */
byte seen;
bool prepare_sent, commit_sent, abort_sent, confirmed, declined, was_taken_from_all;
byte write_offs, g;

#define in(set, it) (((set) >> (it)) & 1)
#define is_live(it) (!in(closed, it))
#ifdef NO_FENCE
#define hears(to, from) is_live(to)
#else
#define hears(to, from) (is_live(to) && (is_live(from) || !in(fenced, to)))
#endif
#define survivor_has(it) (in(closed, 0) && state[0] == it || in(closed, 1) && state[1] == it || in(closed, 2) && state[2] == it)
#define any(it) (state[0] == it || state[1] == it || state[2] == it)
#define all(it) (state[0] == it && state[1] == it && state[2] == it)

/* The live groups have served what they have, so their word comes first. If they are all prepared, the owner may have confirmed it. */
#if defined(SURVIVOR_OVERRULES)
#define commits (in(seen, POSTED) || survivor_has(POSTED) || seen == 1 << PREPARED && !survivor_has(ABORTED))
#elif defined(DOUBT_ABORTS)
#define commits (in(seen, POSTED) || (seen | 1 << PREPARED) == 1 << PREPARED && survivor_has(POSTED))
#else
#define commits (in(seen, POSTED) || seen == 0 && survivor_has(POSTED) || seen == 1 << PREPARED && !survivor_has(ABORTED))
#endif

/* A live owner first ends its attempt, and its word is then the only one. */
#ifdef OWNER_IS_READ_UNDECIDED
#define may_read(it) true
#else
#define may_read(it) (in(closed, 0) || state[0] != PREPARED)
#endif

inline become(it, next) { state[it] = next; has_had[it] = has_had[it] | 1 << next }

inline participant(it) {
    if
    :: prepare_sent && hears(it, 0) && state[it] == UNSEEN -> become(it, PREPARED); voted = voted | 1 << it
    :: in(voted, it) && hears(0, it) && state[0] == PREPARED -> counted = counted | 1 << it
    :: commit_sent && hears(it, 0) && state[it] == PREPARED -> become(it, POSTED)
    :: abort_sent && hears(it, 0) && state[it] == PREPARED -> become(it, ABORTED)
    fi
}

inline gather(it) {
    if
    :: closed != 0 && is_live(it) && !in(fenced, it) -> fenced = fenced | 1 << it
    :: in(fenced, it) && !in(read, it) && may_read(it) -> read = read | 1 << it; seen = seen | 1 << state[it]
    fi
}

active proctype ledger() {
end:
    do
    :: atomic { write_offs == 0 && state[0] == UNSEEN -> become(0, PREPARED); prepare_sent = true }
    :: atomic { is_live(0) && state[0] == PREPARED && counted == 6 -> become(0, POSTED); commit_sent = true; confirmed = true }
    :: atomic { is_live(0) && state[0] == PREPARED -> become(0, ABORTED); abort_sent = true; declined = true }
    :: atomic { participant(1) }
    :: atomic { participant(2) }
    :: atomic { closed == 0 && write_offs < 2 -> write_offs++;
        select (closed : 1 .. 7);
        was_taken_from_all = was_taken_from_all || closed == 7;
        for (g : 0 .. GROUPS - 1) {
            if
            :: is_live(g)
            :: in(closed, g) -> state[g] = UNSEEN
            :: in(closed, g) && in(has_had[g], PREPARED) -> state[g] = PREPARED
            :: in(closed, g) && in(has_had[g], POSTED) -> state[g] = POSTED
            :: in(closed, g) && in(has_had[g], ABORTED) -> state[g] = ABORTED
            fi
        }
        g = 0 }
    :: atomic { gather(0) }
    :: atomic { gather(1) }
    :: atomic { gather(2) }
    :: atomic { closed != 0 && (closed | read) == 7 ->
        if
        :: is_live(0) -> seen = 1 << state[0]
        :: else
        fi;
        commit_sent = commits; abort_sent = !commit_sent;
        /* The new generation refuses the old attempt, and an owner's does not go on with it. */
        for (g : 0 .. GROUPS - 1) {
            if
            :: in(closed, g) -> become(g, (commit_sent -> POSTED : ABORTED))
            :: else
            fi
        }
        g = 0; closed = 0; fenced = 0; read = 0; seen = 0 }
    :: closed == 0 && !any(PREPARED) ->
        assert(all(POSTED) || !any(POSTED));
        assert(!confirmed || was_taken_from_all || all(POSTED));
#ifdef DECLINE_IS_FINAL
        assert(!declined || !any(POSTED));
#endif
    od
}
