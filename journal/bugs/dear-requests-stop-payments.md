# One token's dear requests stopped another's payments

**Found by** a tester, with holds of 64 legs and with JSON batches of 4,096 payments on 200 connections to each node.

**How it showed.** Another token, which paid 5,000 times a second, missed 34,000 and 40,000 requests in 15 s.

**Cause.** Admission counted requests, so a lane started 8,192 holds, which was several seconds of work. And a thread that serves callers ran its tasks in the order of their waking, so each step of a payment waited for 200 batches to be translated. Openings had the same fault, and all counted as one token's.

**Fix.** Windows, queues and tokens' shares count weight, which now follows [what we measured](../admission-by-cost.md). Tokens share each thread by the time that their tasks take. Each token's openings take turns of their own, and a small one does not wait for others to be sorted.

At first they shared their token's turns. A tester then found that one large opening across regions got a third of that token's payments refused. `a_large_opening_gets_none_of_its_own_tokens_payments_refused_for_overload` shows that.

**Tests.** `a_lane_starts_fewer_requests_the_more_legs_they_have`, `a_light_token_with_one_busy_leader_gets_its_share_of_the_whole_lane`, `a_flood_that_comes_in_bursts_is_still_the_cause_between_them` and `a_payment_does_not_wait_for_all_of_another_tokens_connections`. Both floods now make the other token miss nothing.

**Cost.** A lane queues about 8,000 small holds and not 32,000, so a larger burst is refused as `full` and must be sent again. Operations of over 64 legs get half their former allowance. A thread reads the clock twice for each step of a task, and makes one more system call in each 2 ms of work.
