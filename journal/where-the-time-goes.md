# Where the time goes

## The questions for several machines
One host cannot hold a billion wallets three times, nor carry 1,200,000/s across regions. So 18 machines are asked:

1. In the main job, what are the machines doing, and what do they and the requests wait for?
2. Does the merchant's region come back under that load, and what does its return cost?
3. At what rate does something give way, and what?
