# 2961: 10,000 nodes on failing machines

**The question, written before the run.** Do P1 to P4 hold when 10,000 nodes, 2% of them the censor's, have disks that really lose unsynced writes and links that really fail?
One machine can drop neither, and cannot hold their 110 GB. Forty can. We expect that they hold, and that the harness allows too little time for a machine's 250 nodes to start again.
