# K30: four ways in which faulty members cost time (three are open)

**Found by** the models that built and reviewed these parts, who listed them as known issues. None loses data or changes an answer.
We tried no fix for the open ones, for the reasons below. Their tests are expected to fail.

| Effect | Cause, and why it stays | Test |
|---|---|---|
| A leader that is late for f + 1 members but no majority stays for up to 128 epochs | Earlier replacements have used up the back-off. f liars and one slow link send the same reports about every correct leader, so without it they would replace one in each epoch. | `leader_that_f_plus_one_members_report_late_is_replaced_soon_after_false_reports` |
| A load that changes by 60% in every epoch stops learning, and the model's choice runs | Epochs are compared only at equal loads. Otherwise faulty banks would choose the protocol, by loading the trials of the others. | `rewards_correct_the_prior_although_the_load_changes_in_every_epoch` |
| Ten replicas that falsely report a delay hold a terminal for 24 s | The terminal cannot tell them from an overload, in which [earlier copies add to the load](client-hedging.md). | `false_delays_cost_no_more_than_silence` |

**`hotstuff2` needs no censorship timer.** A quorum leads in turn, so two correct leaders are adjacent, and the first one's block commits.
`rotating_leaders_that_censor_delay_no_request_for_a_censorship_timeout` passes without any change: with three censors among ten, no correct bank waits 500 ms.
