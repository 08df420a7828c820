# capacity-2: Two slow nodes halve the rate, while the others are idle

Status: open

**Found by** a model that tested 0.5.0.

**How it shows.** Six nodes in three rows, 35 ms apart, run `national` at 300,000/s. Two nodes of different rows lose half of their CPU time. On 0.5.0, 85,000 to 127,000/s committed, and `admission_limit` fell to its floor. With [one window per node](one-controller.md), two runs of three committed about 165,000/s, and the limit fell to 4.6M. The third kept 284,000/s. The machine was loaded in all three.

**Cause**, as read. With substitutes, a block's 8 to 10 rounds cross regions, and take over 200 ms at any size. The budget of 0.5.0 was cost over service time, so each smaller block measured less. That budget no longer exists, and the remaining fall has not been traced.

**Test.** None. The measurement needs nine idle cores.
