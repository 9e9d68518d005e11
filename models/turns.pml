/*
 * Masters that lie in turn: see `shared_life` in clock/src/client/mod.rs.
 *
 * Two quorums share two masters, and one liar is allowed. A master counts as one for WINDOW ticks after its last lie.
 * A node goes by a sample for LIFE ticks. A reading can be below an earlier one only within SOON ticks of it, since the
 * time has then passed all that two honest masters can be apart. What must hold: two such readings rest on one master
 * that was honest to both.
 */
#define WINDOW 8
#define SOON 1
#if defined(KEEPS_THE_AGREEMENT)
#define LIFE (WINDOW + 3)
#elif defined(NO_TIME_TO_SPARE)
#define LIFE WINDOW
#else
#define LIFE (WINDOW - SOON)
#endif

#define older(age, most) age = (age < most -> age + 1 : age)
#define sample(n, m) ((n) * 2 + (m))
#define is_fresh(n) (age[sample(n, 0)] < LIFE && age[sample(n, 1)] < LIFE)
#define honest(n) (!is_lie[sample(n, 0)] + 2 * !is_lie[sample(n, 1)])

byte since_lie[2] = WINDOW, age[4] = LIFE;
bool is_lie[4];
/* Node 0's last reading: its age, and the masters that were honest to it. */
byte read = SOON + 1, trusted;
byte n, m;
hidden byte i;

active proctype world() {
    do
    :: atomic {
        select (n : 0 .. 1); select (m : 0 .. 1);
        age[sample(n, m)] = 0;
        if
        :: is_lie[sample(n, m)] = false
        :: since_lie[1 - m] == WINDOW -> is_lie[sample(n, m)] = true; since_lie[m] = 0
        fi;
        n = 0; m = 0
    }
    :: d_step {
        for (i : 0 .. 3) { older(age[i], LIFE) }
        older(since_lie[0], WINDOW); older(since_lie[1], WINDOW); older(read, SOON + 1)
    }
    :: d_step { is_fresh(0) -> read = 0; trusted = honest(0) }
    :: d_step { is_fresh(1) && read <= SOON -> assert((trusted & honest(1)) != 0) }
    od
}
