# A flood kept a long queue, which outlasted it

- **Found by.** `test_an_overload_ends_when_its_cause_does`, on a loaded machine, and a trace of both queues.
- **How it showed.** New jobs were still slow 30 s after the flood, in one run of four. Throughout it 50 to 120 jobs were
  waiting to be ready, where about 20 were meant to be, and the overload was now and then declared over.
- **Cause.** There were three. Each coordinator compared its own arrivals with the whole cluster's pace, so with three, a
  flood had to be 4.5 times that pace. Whenever the first queue stood again, users were spared as part of a burst, though
  they had scans waiting. And scans that were small in bytes went on passing, though those before them took 10 s.
- **Fix.** A coordinator scales its arrivals by its share of the waiting jobs. Only a user with no scan waiting is spared.
  No scan passes while a crowd of those that did is overdue. The first two gave a steady 45 jobs, and the third about 25.
  Each figure is one run, at a load of 80 to 220. Recovery took 20 s with the first two, and 7 s and 21 s with all, against
  14 to 18 s in the earlier runs that recovered: refused clients go on trying for 15 s. The cost: more of a flood's small scans are refused.
- **Test.** `test_a_flood_is_known_as_one_though_two_thirds_of_it_come_through_others`,
  `test_a_user_who_has_a_scan_waiting_is_not_spared_as_part_of_a_burst` and
  `test_none_while_a_crowd_of_those_that_were_let_in_is_overdue`.
