# One recorder and checker of the promises

## The problem

`tests/audit` and `tests/promises` did the same job with two programs, two recorders and two checkers. Each change of behaviour
had to be made in both, and only the audit ran in `make test`.

## Options

| Option | Why not, or why |
|---|---|
| Keep the audit | Its nodes cannot truly lose power, and it has no Slurm, file server or numbered list |
| Delete the audit and port nothing | 57 of its 73 forgeries had no counterpart that one job could feed, and its operators give orders with no rest, which no scenario of the other did |
| Port it to `tests/promises` | Chosen |

## What was ported

All 27 scenarios are in `recorder/scenarios/endurance.py`, with their counts of nodes and ranks, sizes, pauses, time limits and lengths of
faults. Some have new names, since theirs were taken:

| Audit | Now | Audit | Now |
|---|---|---|---|
| shuttle | `relay` | edges | `fringes` |
| locks | `rivals` | launchers | `orphaned` |
| locks_in_weather | `rival_weather` | twins | `twin_weather` |
| children | `shells` | blackout | `snuffed` |
| reclaim | `reclaims` | rift | `cleft` |
| notices | `summons` | narrows | `small_port` |
| crash | `casualty` | | |

The audit's program became features of `load/`: `churn`, `advice`, `cards`, `rivals`, `ledgers`, `shells`, `keys`, and its pattern of messages, `sparse`.
Its checks of answers and last words are in `checker/answers.py` and `checker/endgames.py`. Most of them now judge every scenario.

What differs:

- Every node is a host in namespaces, so the short form needs root and loop devices, and is skipped without. 17 scenarios ran on stand-in nodes before.
  Random faults on stand-in nodes are no longer recorded.
- The node timeout is stated as 60 s, which was the default. A wait fails after 150 s in place of 180.
- The release check has no step for each MPI any more, since each job draws its MPI. The short form takes Open MPI 4, as before.
- Collectives, windows, MPI-IO, the manners of receiving and the lines of output are those of `load/`. Input is read once in a step, and heartbeats come every 10 ms in place of 5.
- The same seed gives other choices, since the dice are others.
- `tests/audit/standing`, which recorded on real machines, has no successor. It is in 73ba6eef.

The short form is the audit's: the same 24 scenarios, with seed 1 and 4 s of trouble. It took 137 s with six jobs at once, on 32 cores with a load of 110 to 150.
It leaves out what a busy machine can break and the audit never judged: P8, P9, P19, P89 and the reasons of single attempts.

## The forgeries

A sound record of `orderly` is forged in each of these ways, and the checker must find that promise broken. The short form fails unless it has tried and caught all.
Old copies no longer lose their names, so that forgery is now one of a file that has not come home.
A 74th, `lawful_spread`, must raise no alarm.

| The audit's forgery | Now | Breaks |
|---|---|---|
| message lost | `message_lost` | P1 |
| message twice | `message_twice` | P1 |
| messages swapped | `messages_swapped` | P1 |
| message altered | `message_changed` | P1 |
| ticket twice | `increment_lost` | P62 |
| send refused | `call_refused` | P5 |
| twin | `two_incarnations` | P3 |
| twin elsewhere | `twin_elsewhere` | P3 |
| never ended | `never_ended` | P2 |
| clock ran back | `clock_jumped` | P66 |
| input lost | `typed_input_lost` | P87 |
| false end of input | `false_end_of_input` | P87 |
| closed file left behind | `closed_file_left_behind` | P74 |
| removed file back | `removed_page_back` | P75 |
| advice lost | `advice_lost` | P67 |
| signal twice | `signal_twice` | P88 |
| signal to a pid lost | `signal_to_a_pid_lost` | P70 |
| signal to a pid twice | `signal_to_a_pid_twice` | P70 |
| signal to another rank too | `signal_to_another_rank_too` | P70 |
| two in a section | `two_in_a_long_section` | P84 |
| section lost | `section_lost` | P84 |
| open file renumbered | `open_file_renumbered` | P79 |
| closed file renumbered | `closed_file_renumbered` | P79 |
| two files as one | `two_files_as_one` | P79 |
| children share a pid | `shells_with_one_pid` | P73 |
| child lost | `child_lost` | P65 |
| child not waited for | `child_not_waited_for` | P65 |
| old copy keeps its name | `outdated_file_at_home` | P104 |
| false obstacle | `false_obstacle` | P69 |
| unmovable without a reason | `unmovable_without_a_reason` | P69 |
| false alarm of the launcher | `false_alarm_of_the_launcher` | P69 |
| wrong digit | `digest_changed` | P2 |
| wrong file | `shared_file_changed` | P64 |
| line lost | `line_lost` | P85 |
| line twice | `line_twice` | P85 |
| lines swapped | `lines_swapped` | P85 |
| line lost in a handover | `line_lost_in_a_handover` | P86 |
| repeats out of order | `repeats_out_of_order` | P85 |
| gap among repeats | `gap_among_repeats` | P85 |
| ferry's words | `words_of_ferry_in_the_output` | P85 |
| aside lost | `error_line_lost` | P85 |
| needless stop | `job_ended` | P12 |
| silent stop | `silent_stop` | P39 |
| loss unnoticed | `crash_unnoticed` | P39 |
| cut half named | `cut_half_named` | P41 |
| lost rank unnamed | `lost_rank_unnamed` | P39 |
| narrow path unnamed | `narrow_path_unnamed` | P42 |
| hang | `job_stuck` | P6 |
| orphan | `process_left` | P45 |
| crashed command | `command_crashed` | P44 |
| ok but failed | `ok_but_failed` | P24 |
| field missing | `field_missing` | P24 |
| dry run moved | `dry_run_committed` | P16 |
| listed twice | `listed_twice` | P3 |
| two homes | `two_homes` | P3 |
| stale status | `stale_status` | P94 |
| move forgotten | `move_forgotten` | P95 |
| move made again | `move_made_again` | P23 |
| drain made again | `drain_made_again` | P23 |
| move untold | `move_untold` | P23 |
| wrong node unanswered | `wrong_node_unanswered` | P23 |
| other move unanswered | `other_move_unanswered` | P23 |
| spread before any order | `spread_before_any_order` | P23 |
| spread from the first node | `spread_from_the_first_node` | P23 |
| spread of a placed rank | `spread_of_a_placed_rank` | P23 |
| placed rank elsewhere | `placed_rank_elsewhere` | P4 |
| unasked and no spread | `unasked_and_no_spread` | P23 |
| elsewhere and no spread | `elsewhere_and_no_spread` | P4 |
| abort moved it | `abort_moved_it` | P4 |
| drained with a rank | `drained_with_a_rank` | P11 |
| drain not done | `drain_not_done` | P11 |
| other destination | `other_destination_tried` | P17 |
| cap passed | `cap_passed` | P18 |
