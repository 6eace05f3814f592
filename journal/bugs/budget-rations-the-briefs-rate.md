# The default budget rations 2,000 updates a second that come through one seat

**It is open.** Nothing is lost, and no answer is wrong.

**Found by** a model that read the manual at 344c211f. The simulator then showed it.

**How it shows.** With the load and the budget made smaller alike, a caller who brings the whole aimed rate to its nearest seat is first turned away after about three minutes.

**The cause.** That rate adds 56 GB a day. Each seat may add 6.4 GB, so it takes nine seats that are evenly loaded, with 2% to spare. A seat cannot use what the others leave, and clients go to the nearest seat until it refuses them.

**The test.** `TestTheAimedRateOfUpdatesFromOneCityIsNotRationed` is expected to fail.
