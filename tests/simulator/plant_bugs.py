"""Plants protocol bugs, one at a time, and shows that the simulator or a model catches each.

Usage: plant_bugs.py BUILD_DIRECTORY. The sources stay as they are: a batch with a changed copy of one
file is linked ahead of the real one.
"""

import json
import os
import shlex
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SEEDS = 100_000

# The simulator has to see the harm itself, so the changed file's assertions are off.
NO_ASSERTIONS = '#include "base/check.h"\n#undef FERRY_CHECK\n#define FERRY_CHECK(condition) void()\n'

# What goes wrong, the file, the right text, the wrong text.
BUGS = [
    ("an unmounted disk counts as one without the store", "src/protocol/home/store_life.cpp",
     "sighting == Sighting::absent && may_vanish", "sighting >= Sighting::absent && may_vanish"),
    ("a busy store counts as returned", "src/protocol/home/store_life.cpp",
     "sighting != Sighting::busy && waivers.holder_is_gone", "sighting == Sighting::busy"),
    ("an obsolete store is applied", "src/protocol/home/store_life.cpp",
     "is_needless(entry) ? StoreStep::remove : deliver", "deliver"),
    ("no copy is kept for a node at risk", "src/protocol/home/store_life.cpp",
     "? StoreStage::kept : StoreStage::obsolete", "? StoreStage::obsolete : StoreStage::obsolete"),
    ("one rank that moves on makes a store obsolete", "src/protocol/home/store_table.cpp",
     "&& count_departed(entry) == entry.ranks.size()", "&& count_departed(entry) > 0"),
    ("the source takes the rank back after its own grant", "src/protocol/move/source_vote.cpp",
     "VoteState::abort_granted && !granted_", "VoteState::abort_granted"),
    ("the source aborts without asking the witness", "src/protocol/move/source_vote.cpp",
     "(granted_ || witness_)", "granted_"),
    ("the witness grants an abort after a commit", "src/protocol/move/witness.cpp",
     "VoteState::open)\n                     vote->vote_state = VoteState::abort_granted",
     "vote->vote_state)\n                     vote->vote_state = VoteState::abort_granted"),
    ("a new agent votes as the witness that its predecessor was", "src/protocol/move/witness.cpp",
     "const auto found = votes_.find(move);",
     "const auto found = voter.incarnation == incarnation_ ? votes_.find(move)"
     " : votes_.try_emplace(move, Vote{.voter_id = voter}).first;"),
    ("the destination aborts after it has committed", "src/protocol/move/destination.cpp",
     "if (is_undecided()) announce_abort(", "announce_abort("),
    ("an inseparable rank is a group of its own", "src/protocol/drain/placing.cpp",
     ": !placed.is_inseparable && !waves_)", ": true)"),
    ("the source gives the rank up on its own grant", "src/protocol/move/source_vote.cpp",
     "  tell_destination(Grant{plan_.id});",
     "  tell_destination(Grant{plan_.id});\n  kill_source_copy(step_began_);"),
    ("a message cut off halfway is announced again", "src/protocol/channel/receiving.cpp",
     " && !channel.receive_target && !link.is_duplicate;", " && !link.is_duplicate;"),
    ("a new link goes on in the middle of a frame", "src/protocol/channel/outbox.cpp",
     "cursor_ = oldest_;\n  cursor_offset_ = 0;", "cursor_ = oldest_;"),
    ("a rank takes a call of an older generation", "src/protocol/channel/dialing.cpp",
     "if (incoming.greeting.generation <= channel.generation) {", "if (false) {"),
    ("a mover does not greet the peers that hold their sends", "src/protocol/channel/flush.cpp",
     "channel->owes_greeting = channel->link.marker_due = true", "channel->link.marker_due = true"),
    ("a rank waits for an acknowledgement on a dead link", "src/protocol/channel/channels.cpp",
     "if (channel.is_open()) probe_if_silent(channel);", ""),
    ("a call is admitted to a rank that is frozen", "src/protocol/directory/call_acceptor.cpp",
     "queue.held || queue.presence == Presence::starting", "queue.presence == Presence::starting"),
    ("a dial trusts the holders, and never asks the root", "src/protocol/directory/dialer.cpp",
     "if (pending_dial.lookups > 1)", "if (false)"),
    ("a rank freezes while another of its drain is being prepared", "src/protocol/drain/task.cpp",
     "{ return move.preparing; }", "{ return false; }"),
    ("a rank freezes while another of its drain still replays", "src/protocol/drain/task.cpp",
     "{ return move.replaying; }", "{ return false; }"),
    ("the job's end leaves the gates closed", "src/protocol/drain/parting.cpp",
     "actions_.emplace_back(OpenGate{false, is_parted});", "std::ignore = is_parted;"),
    ("a destination opens its gates for half a group", "src/protocol/drain/parting.cpp",
     "all_of(group_, stays_here)", "any_of(group_, stays_here)"),
    ("two snapshots of one drain share the link", "src/protocol/drain/planner.cpp",
     " && !has_twin_in(input, Stage::starting)", ""),
    ("a rank gets a twin again after one has spoilt its move", "src/protocol/drain/task.cpp",
     "if (attempts_.at(rank).twin_did_harm)", "if (false)"),
    ("two orders move one rank at once", "src/protocol/drain/task.cpp",
     "if (node.leaving.contains(rank) || ", "if (std::ranges::count(moving_, rank) > 0 || "),
    ("a drain moves a rank while it is open whether another can", "src/protocol/drain/task.cpp",
     "holds_freeze(node) || any_move", "any_move"),
    ("a group leaves some of its ranks behind", "src/protocol/placement/place.cpp",
     "terms.needs_same_disks = true;", ""),
    ("the ranks of a group commit one by one", "src/protocol/placement/place.cpp",
     "(!terms.may_part && !shares_disks(node, terms))", "false"),
    ("a rank that has arrived since the root was asked stays behind", "src/protocol/drain/placing.cpp",
     "has_more == group.leaves_some_behind && ", ""),
    ("the handover begins though a rank could not move", "src/protocol/drain/completion.cpp",
     "!is_drain() || !find_failure(node).empty()", "!is_drain()"),
    ("a node retires while a rank is in the vote on its way there", "src/protocol/drain/handover.cpp",
     "if (phase >= MovePhase::commit)", "if (false)"),
    ("a node retires with a rank that has exited", "src/protocol/drain/handover.cpp",
     "if (duties.exited.empty())", "if (true)"),
    ("the source takes the rank back after its own grant", "spec/commit.pml",
     "s_stage == withdrawing && !s_granted", "s_stage == withdrawing"),
    ("a witness that has forgotten votes again with its old voter id", "spec/commit.pml",
     "w_id = NEWEST(w_id, other_w_id) + 1;", "w_id = 1;"),
    ("a new incarnation of the destination takes the consent for the old one", "spec/commit.pml",
     "d_stage != no_id && d_id == s_destination ->\n", "d_stage != no_id ->\n"),
    ("the destination never tells the witness what it did", "spec/commit.pml",
     "inline report_outcome() {\n  if\n  :: d_witness &&", "inline report_outcome() {\n  if\n  :: false &&"),
    ("the destination concedes after it has said that it has committed", "spec/commit.pml",
     "MAY(d_stage == releasing, concede())", "MAY(d_stage == releasing || d_stage == committed, concede())"),
    ("the destination takes a consent that names a group which it has dropped", "spec/transfer.pml",
     ":: d_dropped == set -> d_stage", ":: true -> d_stage"),
    ("the source drops a group after its consent", "spec/transfer.pml",
     "on(S_MAY_DROP, source_drops(group))", "on(S_MAY_DROP || IN_DOUBT, source_drops(group))"),
    ("the destination keeps a group that the consent leaves out", "spec/transfer.pml",
     "d_dropped = d_dropped | set;\n  if\n  :: d_dropped == set", "if\n  :: (d_dropped | set) == set"),
    ("ranks are read before all have stopped", "spec/transfer.pml",
     " && !(runs_at_source & ~s_dropped), s_stage", ", s_stage"),
    *((what, f"src/protocol/transfer/{name}.cpp", right, wrong) for what, name, right, wrong in [
        ("a group drops out after the consent", "source", "!std::exchange(has_consented_, true)", "awaited_.empty()"),
        ("a rank is read before its neighbour has stopped", "source",
         "if (!awaited_.empty()) return false;", "if (!awaited_.empty() && step_ != Step::stop_others) return false;"),
        ("no rank waits for those with twins", "source", ".has_twin = has_twin;", ".has_twin = has_twin && false;"),
        ("the seal does not wait for the fences", "source",
         "if (awaits_poll_) return false;\n      begin(Step::seal);", "begin(Step::seal);"),
        ("the seal does not wait for the copy", "source",
         "if (!awaited_.empty()) return false;", "if (!awaited_.empty() && step_ != Step::send) return false;"),
        ("a rank is sent before its group's cargo", "source",
         "actions_.emplace_back(SendCargo{true});", "actions_.emplace_back(SendCargo{true}), begin(Step::send);"),
        ("a dropped rank is still waited for", "source_drops", "awaited_.erase(rank);", ""),
        ("groups that share cargo are parted", "source_drops", "ties_[group] != ties_[drop.group]", "group != drop.group"),
        ("the destination is not told of a drop", "source", "&& step_ > Step::poll)", "&& false)"),
        ("a consent that names a dropped group is taken", "destination", "&Drop::group) == 0)", "&Drop::group) < 0)"),
        ("a group drops out after the consent has come", "destination", "has_consent_ = true;", ""),
        ("the destination is ready before all are rebuilt", "destination",
         "if (!awaited_.empty()) return false;", "if (!awaited_.empty() && step_ != Step::receive) return false;"),
        ("the destination aborts while one of the ranks runs there", "destination",
         "may_have_run || others_may_have", "may_have_run"),
    ]),
    ("a peer does not answer a marker", "spec/flush.pml",
     "me.marker_read = true; write_marker()", "me.marker_read = true"),
    ("a mover does not greet the peer that holds its sends", "spec/flush.pml",
     "me.owes_greeting = true; write_marker()", "write_marker()"),
    ("the twin still runs while its pages are digested", "spec/replay.pml",
     "inline finish() {\n  twin_runs = false;", "inline finish() {"),
    ("a page that only the twin has written stays", "spec/replay.pml", "&& is_resident[i] ->", "&& false ->"),
    ("the log is unmapped while the rank writes to it", "spec/replay.pml",
     "stop_outside_recorder(); has_log = false;", "has_log = false;"),
]

# Random seeds need millions of runs to meet these, so regressions.cpp has a scenario for each.
SCRIPTED_BUGS = [
    ("a new agent ignores the replaced agents that its offer names", "src/protocol/tree/member.cpp",
     "for (const Identity agent : agents) state_.table.note_replaced(agent, state_.now);", ""),
    ("a node retires while it is the witness of a vote", "src/protocol/drain/handover.cpp",
     "if (duties.witnesses_a_vote)", "if (false)"),
    ("a replay is never ended", "src/protocol/drain/planner.cpp",
     "actions_.emplace_back(EndReplay{", "(void)(EndReplay{"),
    ("a source waits long for one silent port after another", "src/protocol/move/source.cpp",
     "silence_.began >= plan_.probe_cooldown_until;", "true;"),
    ("the answer to a roll call stands when a child joins later", "src/protocol/tree/as_child.cpp",
     "? state_.root_broadcast.roll_call : 0;",
     "? state_.root_broadcast.roll_call : state_.parent->roll_call_answered;"),
    ("a root retires just before it would stop the job", "src/protocol/drain/handover.cpp",
     "return duties.close_to_job_exit ?", "return false ?"),
    ("the offer to an absent node names no earlier agent", "src/protocol/tree/root_role.cpp",
     "state_.table.incarnations_of(node)", "{}"),
    ("the predecessors of a new agent are ignored", "src/protocol/tree/node_table.cpp",
     "note_replaced({record.report.node, old}, now);", ";"),
    ("the root tells nobody of a replaced agent", "src/protocol/tree/root_role.cpp",
     "root_broadcast.replaced = state_.table.replaced().latest();", ""),
    ("a new agent leaves on a word that was meant for the old one", "src/protocol/tree/member.cpp",
     "if (replaced.incarnation == state_.self.incarnation) step_down();", "step_down();"),
    ("any agent of a node answers for the one that took a rank", "src/protocol/tree/job_monitor.cpp",
     "absence.taker && may_be_newer(", "false && may_be_newer("),
    ("a roll call covers ranks that go missing after it", "src/protocol/tree/root_role.cpp",
     " || !std::ranges::includes(suspected_, absences)", ""),
    ("the answer to a new machine's probe goes to the old one", "src/protocol/tree/search.cpp",
     "if (probe.replacement) state_.merge(*probe.replacement);", ""),
]

# These lose no rank by themselves, so only the promises of storms.cpp show them.
STORM_BUGS = [
    ("the root forgets what it has promised", "src/protocol/placement/placer.cpp",
     "place(spec, request, nodes, promised, *share_)", "place(spec, request, nodes)"),
    ("a move counts only once its destination reports it", "src/protocol/placement/rooms.cpp",
     "if (in_touch && move.source == report.node) moves.push_back(move);", ""),
    ("a destination that is drained counts as a failure", "src/protocol/drain/attempts.cpp",
     "if (!lacked_room(policy)) {", "{"),
    ("a deadline allows no oversubscription", "src/protocol/drain/placing.cpp",
     " || must_crowd(node, now),", ","),
    ("the first notice stalls the job before the others have come", "src/protocol/drain/common_stalls.cpp",
     "if (company_ >= Company::few) return true;", "return true;"),
    ("a drain without a deadline never hears of a storm", "src/protocol/tree/root_role.cpp",
     "is_storm ? StallReadiness::storm : ", ""),
]

ROLL_BUGS = [
    ("the command starts before the job knows of it", "src/protocol/roll/turn.cpp",
     "if (!confirm(view)) return;", ""),
    ("a turn of an earlier run starts its command", "src/protocol/roll/turn.cpp",
     "view.ledger.roll_lead().term == step_.term &&", ""),
    ("a repeated roll does not wait for a command that runs", "src/protocol/roll/rollout.cpp",
     "return follow_command(id, node);", "return Standing::waiting;"),
    ("a node is opened before its late reboot", "src/protocol/roll/rollout.cpp",
     "!grace || !is_past(*grace, node)", "false"),
    ("an ssh that never connected counts as a success", "src/protocol/roll/turn.cpp",
     "report(Phase::cut_off)", "report(Phase::succeeded)"),
    ("an ssh that the reboot has cut off counts as a failure", "src/protocol/roll/turn.cpp",
     "report(Phase::cut_off)", "report(Phase::failed)"),
    ("a node returns open between two reboots", "src/protocol/tree/root_role.cpp",
     "state_.job_ledger.entries_about(node)", "ledger::Entries()"),
    ("only known agents of a replaced machine are refused", "src/protocol/tree/node_table.cpp",
     "replaced_.note_generation(node, generation);", ""),
]


def build_simulator(build, original, changed):
    commands = json.loads((build / "compile_commands.json").read_text())
    inclusion = f'#include "{original}"'
    entry = next(each for each in commands
                 if "/ferry_protocol.dir/" in each["file"] and inclusion in Path(each["file"]).read_text())
    compiler = shlex.split(entry["command"].partition(" -o ")[0])
    # The changed file comes last, so that the others of its batch keep their assertions.
    batch = changed.with_name("batch.cpp")
    batch.write_text(Path(entry["file"]).read_text().replace(inclusion, "") + f'#include "{changed}"\n')
    objects = [each["file"] + ".o" for each in commands if "/simulate.dir/Unity/" in each["file"]]
    libraries = [build / f"src/{name}/libferry_{name}.a" for name in ("protocol", "base")]
    libraries.append(build / "src/libferry_fmt.a")
    program = changed.with_suffix("")
    subprocess.run([*compiler, "-w", batch, *objects, *libraries, "-o", program], check=True)
    return program


def catch(build, bug):
    """Returns the complaint about the bug, or None if there is none."""
    _, name, right, wrong = bug
    text = (ROOT / name).read_text()
    if text.count(right) != 1:
        sys.exit(f"{name} has changed: it must hold {right!r} once")
    with tempfile.TemporaryDirectory() as directory:
        changed = Path(directory) / Path(name).name
        preamble = "" if changed.suffix == ".pml" else NO_ASSERTIONS
        changed.write_text(preamble + text.replace(right, wrong))
        if changed.suffix == ".pml":
            check = [ROOT / "spec/check", changed]
        else:
            job = ["regressions", "0", "50"] if bug in SCRIPTED_BUGS else ["seeds", "0", str(SEEDS), "1"]
            if bug in STORM_BUGS:
                job = ["storms", "0", "120", "256"]
            if bug in ROLL_BUGS:
                job = ["rolls", "0", "5000"]
            if name.startswith("src/protocol/transfer"):
                job = ["transfers", "0", str(SEEDS)]
            if name.startswith("src/protocol/home"):
                job = ["stores", "0", str(SEEDS)]
            check = [build_simulator(build, ROOT / name, changed), *job]
        output = subprocess.run(check, capture_output=True, text=True, check=False).stdout
    complaints = (line for line in output.splitlines() if line.startswith(("violation", "pan:1:")))
    return next(complaints, None)


def main():
    build = Path(sys.argv[1]).resolve()
    bugs = BUGS + SCRIPTED_BUGS + STORM_BUGS + ROLL_BUGS
    with ThreadPoolExecutor(min(8, os.cpu_count())) as pool:
        complaints = list(pool.map(lambda bug: catch(build, bug), bugs))
    for (what, name, _, _), complaint in zip(bugs, complaints):
        print(f"{Path(name).name}: {what}\n    {complaint or 'NOT CAUGHT'}")
    return 0 if all(complaints) else 1


if __name__ == "__main__":
    sys.exit(main())
