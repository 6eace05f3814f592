# A founder that first starts after the registry has begun needs a vouch if fewer than nine others are live

**It is open.**

**Found by** a tester, a model.

**How it showed.** Nine started and saved a claim. One stopped, and then the other four started. The twelve stood still until a person vouched.

**The cause.** The word of `init` lapses at the first checkpoint of the peers.

**Why it is open.** A founder that has voted, lost its machine, and had `init` run again has the same directory, keep and note as one that has never run. If only liars heard its votes, its peers answer alike too. So any rule that lets the one vote lets the other, and turns an administrator's slip into a fifth fault. The vouch is the word that tells them apart.

**What was tried.** [A patch](../../experiments/recovery/late-founder.patch) lets the word of `init` hold for all of the first epoch. The twelve real processes then save a claim with no help. But in the simulator, a key whose `init` is repeated under that rule votes again in an epoch whose votes it has forgotten.

**The test.** `TestAFounderThatStartsLateMayVoteWhenItIsNeeded` is marked. It cannot pass together with `TestADeclarationLapsesOnceThePeersHaveBegun`, which guards against the repeated `init`.
