/*
 * Why a dropped voter cannot take the place of a second one that is away. None of this is built.
 *
 * A and C vote, and B was dropped, be it for A's shutdown. A is off, and B returns. Each WAY lets B and C go on alone.
 * Later A starts, B is silent, and C may have rebooted, on its own disk or on a copy from before B returned.
 * What must hold: A and C serve only with every confirmed transfer. With PROMISED they must also serve
 * whenever B has never returned, since voters may reboot together beside a dropped one.
 */

#define NEVER 0
#define AT_ONCE 1    /* C takes B back by itself. */
#define BY_A_TOKEN 2 /* A leaves a token on C's disk. C spends it on B, or gives it back to A. */
#define IN_MEMORY 3  /* The same, but a reboot of C loses the token, and A then waits for B. */
#ifndef WAY
#define WAY NEVER
#endif

bool has_token = WAY >= BY_A_TOKEN, has_returned, is_confirmed, c_has_it;

init {
    do
    :: has_returned = true
    :: has_returned && (WAY == AT_ONCE || has_token) -> has_token = false; is_confirmed = true; c_has_it = true
    /* C reboots. */
    :: has_token = has_token && WAY != IN_MEMORY
    /* C reboots on the copy. */
    :: c_has_it = false; has_token = WAY == BY_A_TOKEN
    :: break
    od;
    if
    :: c_has_it || has_token || WAY < BY_A_TOKEN -> assert(c_has_it == is_confirmed)
    :: else ->
#ifdef PROMISED
        assert(has_returned)
#else
        skip
#endif
    fi
}
