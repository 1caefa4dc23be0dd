# B847: a day closes by the former zone, or by a zone's future rule

- **Found by** two models that tested upgrades and the public interfaces, and had not written them.
- **Symptom.** On a Sunday, a quorum set a calendar and then the zone of Berlin. Monday closed at 18:00 UTC. Separately, `--time-zone America/Havana` gave a rule that was an hour off until March 2027.
- **Cause.** The open day's closing time is stored, and only a new calendar computed it again. And a name yielded the last line of its TZif file, which holds only after the file's last transition.
- **Fix.** Under rules version 6, a new zone schedules the close by the same function as a new calendar. A day that has begun keeps its zone. A name is refused if its rule differs from the database at any hour of the next year.
- **Cost.** Such a zone must be given as a POSIX rule.
- **Tests.** `a_new_time_zone_moves_the_close_of_a_day_that_has_not_begun` and `a_zone_name_does_not_yield_a_rule_that_holds_only_later`.
