/*
 * A process that is restored or cloned at any instruction makes no second promise.
 *
 * The promise stands for a vote, an acknowledgement or a reference's pledge: it may be given to one
 * asker only. The process is asked, saves its promise, checks the generation, and sends. Machine 1 is a
 * copy of machine 0, made between any two of those steps, and its host gives it a new generation. The
 * original runs on, which makes it a clone, or is never heard again, which makes it a restore. Either
 * process may crash at any step, and start again.
 *
 * A start whose saved generation is not the host's must rejoin. That takes the word of everyone who
 * could have a promise, and shuts the other copy out: `rejoin.pml` and `time.pml` have the details.
 *
 * A finished sync is an input too. Without a check after it, the original could crash before its own
 * sync, and then promise something else than the copy has already decided to send.
 *
 * So is whatever the process learns while it decides. A node's turn asks the disk which reads are ready, and that
 * settles which request it takes first. The check must therefore follow the turn too.
 *
 * What must hold: all promises that are sent go to one asker.
 */

#define NOBODY 0

mtype = { absent, down, starting, rejoining, idle, turning, asked, saved, checked };

typedef Machine {
    mtype step;
    bit host;          /* The generation that the host reports. */
    bit at_start;      /* The one that the process has read. */
    bit left_in;       /* The one in which its disk was last proved: a mark's, or a reference's file's. */
    byte promised;     /* On its disk. */
    byte asker;
    bool is_shut_out
};

Machine m[2];
byte heard = NOBODY;

inline run_one(i) {
    if
    :: m[i].step == down -> m[i].at_start = m[i].host; m[i].step = starting
#ifdef START_IGNORES_GENERATION
    :: m[i].step == starting -> m[i].step = idle
#else
    :: m[i].step == starting -> m[i].step = (m[i].left_in == m[i].at_start -> idle : rejoining)
#endif
    :: m[i].step == rejoining ->
        m[1 - i].is_shut_out = true;
        m[i].promised = heard; m[i].left_in = m[i].at_start; m[i].step = idle
#ifdef NO_CHECK
    :: m[i].step == idle -> m[i].step = turning
#else
    :: m[i].step == idle -> m[i].step = (m[i].host == m[i].at_start -> turning : down)
#endif
    :: m[i].step == turning ->
        if :: m[i].asker = 1 :: m[i].asker = 2 fi;
        m[i].step = (m[i].promised == NOBODY || m[i].promised == m[i].asker -> asked : idle)
#ifdef CHECK_BEFORE_SYNC
    :: m[i].step == asked -> m[i].step = (m[i].host == m[i].at_start -> saved : down)
    :: m[i].step == saved -> m[i].promised = m[i].asker; m[i].step = checked
#else
    :: m[i].step == asked -> m[i].promised = m[i].asker; m[i].step = saved
#if defined(NO_CHECK) || defined(CHECK_ONLY_BEFORE_TURN)
    :: m[i].step == saved -> m[i].step = checked
#else
    :: m[i].step == saved -> m[i].step = (m[i].host == m[i].at_start -> checked : down)
#endif
#endif
    :: m[i].step == checked ->
        if
        :: !m[i].is_shut_out -> assert(heard == NOBODY || heard == m[i].asker); heard = m[i].asker
        :: else
        fi;
        m[i].step = idle
    /* A crash. */
    :: m[i].step != absent -> m[i].step = down
    fi
}

active proctype world() {
    m[0].step = down; m[1].step = absent;
    do
    :: atomic { run_one(0) }
    :: atomic { run_one(1) }
    :: atomic {
        m[1].step == absent ->
        m[1].step = m[0].step; m[1].at_start = m[0].at_start; m[1].left_in = m[0].left_in;
        m[1].promised = m[0].promised; m[1].asker = m[0].asker; m[1].host = 1
    }
    od
}
