# A relay whose seat's key has been replaced stays ready

**It is no bug.** A model found it by reading the code.

**How it shows.** The relay takes no writes, and only its log says so. The alert looks at the warrant's date alone.

**What was tried.** `/readyz` failed while the warrant did not hold. The wide check then broke P48 after a change of key: a balancer would drop a mirror that serves readers well. That probe says only that a mirror can show certified records, which stays true, so the change was undone.
