# A relay whose seat's key had been replaced stayed ready

**It is fixed.** A model found it by reading the code.

**How it showed.** The relay took no writes, and only its log said so. The alert looks at the warrant's date alone.

**The fix.** `/readyz` of a certified mirror fails, with the reason, while its warrant has expired or is by a key that has no seat. The mirror still answers readers.

**The test.** `TestACertifiedMirrorIsNotReadyOnceItsWarrantsKeyIsReplaced`, in internal/server/mirror.
