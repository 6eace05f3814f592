# A refused EPP info set a transfer code

**It is fixed.** It was found by a tester, a model.

**How it showed.** Under `--show-codes`, an `info` with a wrong password got 2202, and had made a code's key a second owner.

**The cause.** The code was drawn before the password was checked.

**The fix.** An `info` with a password draws no code. Once the write has begun, a timeout no longer gives 2400: the reply shows the name as it was.

**The test.** `TestAnInfoWithAWrongPasswordSetsNoCode`.
