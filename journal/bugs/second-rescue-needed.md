# A plan was refused for a false certificate without naming the survey that had it

**It is fixed.** A model that read the documents found it, together with a second matter that is no bug.

**The cause.** The plan pooled the surveys' certificates with the owners', and its refusal named only the record. The parties could not tell whose survey to leave out.

**The fix.** The refusal names the survey.

**The second matter.** Liars can sign a plan and fall silent. If an honest operator had not halted, only eight are left, which is five faults at once. That operator can still halt and apply the same plan with `--despite-unsurveyed`. Another rescue is needed only if it cannot.

**The test.** `TestAPlanNamesTheSurveyWhoseFalseCertificateStopsIt`, in internal/server/rescue.
