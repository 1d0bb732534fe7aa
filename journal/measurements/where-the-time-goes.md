# Where the main job's time goes

**The question.** For 600 drill-downs at once, p95 to ready was 29 s on [500 machines](thousand-machines.md), and 8.7 s on six workers with as many rows each.
Are a large pool's machines busy, is it a few late ones, or do they wait, and for what?

One machine cannot say. With 24 workers in cells on 16 shared cores, the crowd's jobs spent nine tenths of their wait before or in the coordinators, which shared
those cores. Nor has it 1,000 disks and links, or hosts of different speeds. The main job has never run at its full size, so the run asks for 1,000 machines.
Twelve machines first check that the scripts work unattended.
