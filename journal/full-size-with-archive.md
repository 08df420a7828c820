# The full size, with an archive

**Question.** On twenty machines in three regions with an S3 archive, does `national` stay verified through power losses of two siblings and of all nodes, a region's loss, and a restore?
No run at that size has had an archive. One machine cannot answer it: five copies of 40M accounts and their generators exceed its cores, and it has no real power loss.
