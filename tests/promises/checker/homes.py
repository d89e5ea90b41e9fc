"""Groups, and what the job's script finds of their local files."""

import re

from .base import NEVER, Checks, is_way_back

# The shell's pid, a wrapper's copy of the output, the job's TMPDIR, and what the actors have made.
UNCOMPARED = re.compile(r"(child|copy)\.\d+|tmp(/|$)|halt|neighbour\.log|filler")
SET_ASIDE = re.compile(r"\.(before-)?ferry-[\w-]+(/|$)")


def comparable(tree):
    return {name: found for name, found in tree.items() if not UNCOMPARED.match(name)}


def differences(found, due):
    names = sorted(name for name in found.keys() | due.keys() if found.get(name) != due.get(name))
    return [f"{name}: {found.get(name)}, not {due.get(name)}" for name in names[:3]] + [f"{len(names)} in all"] * bool(
        names
    )


class Homes(Checks):
    def lasting_moves(self, rank: int) -> dict[int, dict]:
        """By the epochs that they would have had without the waves that a way back has undone."""
        commits = {epoch: move for epoch, (move, *_) in self.commits[rank].items()}
        undone = {each for epoch, move in commits.items() if is_way_back(move) for each in (epoch - 1, epoch)}
        return {
            epoch - sum(each < epoch for each in undone): move for epoch, move in commits.items() if epoch not in undone
        }

    def check_groups(self):
        """A rank may be gone again before its first heartbeat on a node, so the commits say where it was."""
        if self.plan["parting"] or self.crashes or not self.complete:
            return
        for rank, home in enumerate(self.plan["homes"]):
            first = self.plan["homes"].index(home)
            others = self.lasting_moves(first)
            for epoch, move in self.lasting_moves(rank).items():
                for other in [others[epoch]] if epoch in others else []:
                    self.hold(101, other["to"] == move["to"], f"ranks {first} and {rank} parted in epoch {epoch}")
            for status in self.record.commands("status")[-1:] if not self.plan["ragged"] else []:
                places = [found["node"] for found in (status["answer"] or {}).get("ranks", [])]
                holds = (
                    status["end"] > self.end or not places or status["answer"]["moves"] or places[first] == places[rank]
                )
                self.hold(101, holds, f"ranks {first} and {rank} ended apart: {places}")
            for node, since, until in self.stays[rank]:
                is_ahead = any(start < since and until < end for start, end in self.partings)
                if until - since > 5 and until < self.end and not is_ahead:
                    holds = any(
                        stay[0] == node and stay[1] < until and since < stay[2] + 5 for stay in self.stays[first]
                    )
                    self.hold(101, holds, f"rank {rank} ran on {node} {self.at(since)}, without rank {first}")

    def was_away(self, node):
        """Without power, an agent or room, at some time between the job's last step and the launcher's end."""
        last_step = min((stays[-1][2] for stays in self.stays if stays), default=NEVER)
        losses = [event for event in self.record.of("power-off", "sigterm", "absence") if event["node"] == node]
        losses = [
            event
            for event in losses
            if event["time"] < self.launcher.get("end", NEVER) and not event.get("only_arrival")
        ]
        if not losses:
            return False
        starts = [event["time"] for event in self.record.of("power-on") if event["node"] == node]
        since = min((time for time in starts if time > losses[-1]["time"]), default=NEVER)
        since = losses[-1]["time"] + 3 if losses[-1].get("only_agent") else since
        return not any(
            found["name"] == node and found["state"] in ("active", "spare")
            for status in self.record.commands("status")
            if since < status["time"] and status["end"] < last_step
            for found in (status["answer"] or {}).get("nodes", [])
        )

    def was_wiped(self, node, since=0):
        return any(
            event["node"] == node and (event["empty_disk"] or self.plan["second_disks"]) and event["time"] > since
            for event in self.record.of("power-on")
        )

    def check_deferrals(self):
        if self.deferred:
            away = [home for home in set(self.plan["homes"]) if self.was_away(home)]
            self.hold(104, away, f"exit 125, although every first node could take its files: {self.last_words}")
        for event in self.record.of("absence"):
            must_defer = event["how"] == "full" or event["how"] == "no agent" and not self.plan["ssh"]
            holds = self.complete and self.deferred == must_defer
            self.hold(
                104, holds, f"exit {self.launcher.get('status')} with {event['node']} {event['how']}: {self.last_words}"
            )

    def check_trees(self):
        due = {
            node: comparable(tree)
            for event in self.record.of("reference trees")
            for node, tree in event["trees"].items()
        }
        staged = {node: tree for event in self.record.of("staged trees") for node, tree in event["trees"].items()}
        for event in self.record.of("trees") if self.complete and not self.crashes else []:
            if self.deferred and event["when"] == "at the end":
                continue
            promise = 104 if event["when"] == "at the end" else 105
            for home in due:
                self.hold_home(promise, event, home, due[home])
            hosts_of_the_homeless = {
                self.stays[rank][-1][0] for rank, home in enumerate(self.plan["homes"]) if self.was_away(home)
            }
            for node in event["trees"].keys() - due.keys() - hosts_of_the_homeless:
                wrong = differences(
                    comparable(event["trees"][node]), {} if self.was_wiped(node) else staged.get(node, {})
                )
                self.hold(103, not wrong, f"the spare {node}, {event['when']}, has {wrong}")

    def check_status_0_is_durable(self):
        """Without `ferry recover`, a moved group's files have their names at home, or where it has ended."""
        for event in self.record.of("trees") if self.status == 0 else []:
            for reference in self.record.of("reference trees") if event["when"] == "before recovery" else []:
                for home, due in reference["trees"].items():
                    end = self.stays[self.plan["homes"].index(home)][-1][0]
                    found = {*event["trees"][home].items(), *event["trees"][end].items()}
                    lost = sorted(comparable(due).items() - found)
                    if end != home:
                        self.hold(105, not lost, f"exit 0, but {len(lost)} files of {home} were not synced: {lost[:3]}")

    def is_duplicate(self, home, name):
        """A moved sibling's outdated copy of a rank's file, beside it."""
        owner = re.match(r"[a-z_]+\.(\d+)", name)
        if not owner or not SET_ASIDE.search(name):
            return False
        rank, homes = int(owner[1]), self.plan["homes"]
        siblings = [self.commits[other] for other in self.record.ranks if other != rank and homes[other] == home]
        return bool(self.plan["parting"]) and homes[rank : rank + 1] == [home] and any(siblings)

    def hold_home(self, promise, event, home, due):
        found = comparable(event["trees"].get(home, {}))
        guests = [
            other
            for rank, other in enumerate(self.plan["homes"])
            if self.was_away(other) and self.stays[rank][-1][0] == home
        ]
        found = {name: value for name, value in found.items() if name in due or not self.is_duplicate(home, name)}
        # A squatter's empty file travels with the group that it meets, and comes back to a node that has been wiped.
        squatted = {e["name"] for e in self.record.of("fault") if e["what"] == "squatter"} - due.keys()
        found = {name: value for name, value in found.items() if name not in squatted or not value.startswith("0 ")}
        wrong = differences(found, due)
        if wrong and (guests or self.was_away(home) and not self.deferred):
            return self.hold_homeless(promise, event, home, due)
        self.hold(promise, not wrong, f"{home}, {event['when']}, has {wrong}", len(due))

    def hold_homeless(self, promise, event, home, due):
        """Each file is where its group has ended, or at home, under its name or beside another of that name."""
        ends = {self.stays[rank][-1][0] for rank, node in enumerate(self.plan["homes"]) if node == home}
        found = {
            (SET_ASIDE.sub(r"\2", name), value)
            for node in {*ends, home}
            for name, value in event["trees"].get(node, {}).items()
        }
        lost = sorted(name for name, value in due.items() if (name, value) not in found)
        if ends <= event["trees"].keys():
            self.hold(
                promise,
                not lost,
                f"{len(lost)} files of {home} are not on {ends}, {event['when']}: {lost[:3]}",
                len(due),
            )
        if self.was_away(home):
            self.hold(
                104, any(node in self.last_words for node in ends), f"nothing says that {home}'s files are on {ends}"
            )

    def check_neighbours(self):
        for event in self.record.of("trees"):
            for node, tree in event["trees"].items():
                lines = [
                    e for e in self.record.of("neighbour") if e["node"] == node and not self.was_wiped(node, e["time"])
                ]
                if lines and not any(map(self.was_away, self.plan["homes"])):
                    found = tree.get("neighbour.log", "")
                    self.hold(
                        103,
                        found.startswith(f"{9 * len(lines)} bytes"),
                        f"the neighbour wrote {len(lines)} lines on {node}, and has {found}",
                    )
        for event in self.record.of("stop file"):
            self.hold(103, event["seen"] or not event["stayed"], f"a stop file on {event['node']} never reached rank 0")

    def check_restart_files(self):
        """However the job has ended, its first nodes have what it had synced, or something later."""
        for event in self.record.of("trees")[-1:] if "files" in self.plan["load"]["with"] else []:
            if self.crashes and event["when"] != "recovered":
                continue
            for rank, home in enumerate(self.plan["homes"]):
                if not self.record.facts[rank]["D"] or not self.crashes and (self.complete or self.was_away(home)):
                    continue
                tree, due = event["trees"][home], int(self.record.facts[rank]["D"][-1])
                begins = re.search("begins ([0-9a-f]{16})", tree.get(f"out.{rank}/restart", ""))
                step = int.from_bytes(bytes.fromhex(begins[1]), "little") if begins else None
                holds = step is not None and step >= due and tree.get(f"out.{rank}/grid", "").startswith("100000 bytes")
                self.hold(
                    105 if self.crashes else 104,
                    holds,
                    f"rank {rank} had synced step {due}, and {home} has {step}, {event['when']}",
                )
