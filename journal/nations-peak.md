# A nation's peak, through the loss of a region

## The question for several machines
One host of 32 cores cannot say what gives way on real ones. Its nine nodes share their cores and one disk, and its clients are no distance from any region. So we ask of nine machines of 8 cores in three regions:

1. Why do loaded nodes call themselves sick, and does that move groups?
2. What makes the median 120 ms at 600,000/s, where the simulator has 64?
3. Which thread of which node is full first, before and after the cut?
4. Does the longest wait at the cut fall as it did in the simulator?

## What an attack found
A link outside the grid counted as idle at the end that only received on it. That end hung up every 20 s, and the frames on their way were lost.
The test's network hid it, since it reported a new connection with each write. Frames that arrive now count as use.

The second rehearsal asks the same nine machines whether the mended code holds their share of the target, which is 500M wallets and 600,000/s through the cut. It also asks whether opening those wallets makes nodes sick, and whether six lanes do better than four.

Nine machines held their share with six lanes. That leaves a question for 18: does the merchant's lane, whose load doubles, then cap the cluster?
