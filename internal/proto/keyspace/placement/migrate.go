package placement

// formerReplicas is the size of a shard in the directories that were issued before an upgrade to eight. They stay in
// force, since an epoch must never get a second. A directory does not state its size: the signed root fits only one.
const formerReplicas = 7
