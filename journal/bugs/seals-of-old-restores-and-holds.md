# A receipt proved too much after an old restore, and too little of a hold

**Who found them.** Both were found by reading, and listed as known issues.

**An absence after an old restore.** Releases before 0.5.0 restored a cluster on one host without writing `[restored]`. A new chain there proved that a payment which the old cluster had confirmed was absent.
Nothing tells such a cluster from one that began empty. So if it is on one host and was founded before format 28, a chain's first seal declares doubt up to the present. That costs such a cluster its proofs of absence for the time before that seal.
Seals that 0.5.0 has already signed there stay as they are. The test is `no_absence_is_proved_for_the_past_of_a_cluster_that_an_old_release_may_have_restored`.

**A hold's amounts.** An outcome's text had what each leg posts or reserves. So a hold's payees had no amount, and a replacement had only the difference. The text now has `hold_legs`, as they were asked for.
Old seals need their old text, so the file of outcomes names its *edition*. To put that in the signed statement would have broken auditors' checkers, which need not know it. A recheck tries the older edition if the newer gives another root, and so reads an old period with holds twice.
The tests are `the_receipt_of_a_hold_has_what_each_wallet…` and `a_hold_that_was_sealed_in_the_first_edition…`. Release 0.5.0 cannot read the new files of outcomes, and still verifies the receipts.

The first test of each failed before.
