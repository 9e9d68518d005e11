/* Replicas that have lost an object of the archive give themselves up, so that a sound one is copied.
 * See crates/store/src/book/mending.rs.
 *
 * Any objects may be lost or come back at any time, and any node may restart. However many replicas find
 * their objects bad, a majority must keep its votes. And none gives up its book unless a peer has
 * read its own objects since the loss was found.
 */
#define N 3

bool lost[N];     /* its objects cannot be read */
bool known[N];    /* it has found that out */
bool leaving[N];  /* it is asking for the last time */
bool given_up[N];

active [N] proctype replica() {
    byte peer;
    bool clear, has_source, was_sound;
    do
    :: lost[_pid] = !lost[_pid]
    :: known[_pid] = lost[_pid]
    :: atomic { given_up[_pid] -> given_up[_pid] = false; known[_pid] = false }
    :: known[_pid] && !given_up[_pid] ->
#ifndef UNANNOUNCED
        leaving[_pid] = true;
#endif
        clear = true;
        for (peer : 0 .. N - 1) {
            atomic {
                if
                :: peer == _pid
                :: peer != _pid ->  /* It does not answer. */
#ifndef SILENCE_CONSENTS
                    clear = false
#endif
                :: peer != _pid ->
#ifndef OLD_SCRUB_COUNTS
                    known[peer] = lost[peer];
#endif
                    clear = clear && !leaving[peer] && !given_up[peer];
                    has_source = has_source || !known[peer];
                    was_sound = was_sound || !lost[peer]
                fi
            }
        }
        atomic {
            if
            :: clear && has_source ->
                given_up[_pid] = true;
                assert(was_sound);
                assert(given_up[0] + given_up[1] + given_up[2] == 1)
            :: true  /* Or it restarts. */
            fi;
            leaving[_pid] = false; clear = false; has_source = false; was_sound = false; peer = 0
        }
    od
}
