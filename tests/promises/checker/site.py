"""Faults that last, memory, and what strangers have got."""

from recorder.wrappers import PACKED_LINES

from .base import NEVER, Checks, attempts

LONGEST_FREEZE = 75  # seconds: a twin may be awaited for 60, and a step of a move for about 20
MOST_GROWTH = 256 << 10  # KiB: four times the bounds in docs/internals/architecture.md


class Site(Checks):
    def check_hangs(self):
        for event in self.record.of("fault"):
            if event["what"] != "hang" or "nodes" not in event or event["end"] > self.launcher.get("end", NEVER):
                continue
            what = f"the {event.get('how', 'hung')} {event['of']} of {event['nodes']} {self.at(event['time'])}"
            for rank in self.record.ranks:
                silence = self.longest_silence(rank, event["time"], event["end"])
                self.hold(4, silence < LONGEST_FREEZE, f"{what} kept rank {rank} frozen for {silence:.0f} s")
            self.hold(44, event["status"] in (0, 1), f"{what} kept a drain from ending")
            if event["whom"] == "spare" and event["early"] and event["healthy_spare"]:
                self.hold(
                    82 if event.get("how") == "full" else 13,
                    event["status"] == 0,
                    f"{what} kept a drain from the other spare: {event['errors'][:300]}",
                )

    def check_networks(self):
        stuck = [event for event in self.record.of("stuck") if "command" not in event["what"]]
        if self.record.of("second network stays down"):
            self.hold(49, not stuck, "the job stood still although the listed network was sound")
        for event in self.record.of("traffic") if "eth1" in self.plan["options"] else []:
            self.hold(
                48, event["received"][1] > event["received"][0], f"eth0 and eth1 had carried {event['received']} bytes"
            )
        if self.record.of("narrows stay"):
            said = any("MTU" in line for printed in self.record.printed for line in printed["stderr"])
            self.hold(42, self.complete and not stuck, "the job did not outlast a path that loses large packets")
            self.hold(42, said or self.commits, "nothing was said of a path that loses large packets")

    def check_memory(self):
        for rank, facts in enumerate(self.record.facts):
            if peaks := list(map(int, facts["M"])):
                growth = max(peaks) - peaks[0] - (self.plan["load"]["mb"] << 10)
                self.hold(7, growth < MOST_GROWTH, f"rank {rank} took {growth >> 10} MiB for messages", len(peaks))
        for event in self.record.of("memory"):
            for node, peak in event["agents"].items() if self.plan["scenario"] == "floods" else []:
                self.hold(7, peak < MOST_GROWTH, f"the agent of {node} took {peak >> 10} MiB")
            if self.plan["memory_limit"]:
                self.hold(
                    36,
                    self.complete or not event["kills"],
                    f"the kernel killed {event['kills']} processes for memory, and the job ended",
                    sum(len(attempts(order)) for order in self.orders),
                )

    def check_ends_of_ranks(self):
        for rank in self.record.ranks if self.complete and self.plan["wrapper"] == "background" else []:
            self.hold(
                65,
                self.record.packed[rank] == PACKED_LINES,
                f"exit 0, but rank {rank}'s background command packed {self.record.packed[rank]} lines",
            )
        for event in self.record.of("results") if self.complete else []:
            for rank, size in event["sizes"]:
                steps = int(self.record.facts[rank]["Z"][0])
                self.hold(
                    2,
                    size == 8 * steps,
                    f"exit 0, but rank {rank}'s result in the job's TMPDIR has {size} bytes and not {8 * steps}",
                )

    def check_strangers(self):
        for event in self.record.of("intrusion"):
            self.hold(
                98 if event["without"] == "key" else 100,
                event["got"] is None,
                f"a stranger without {event['without']} tried {event['what']} {self.at(event['time'])}, "
                f"and got {event['got']!r}",
            )
        for event in self.record.of("search"):
            self.hold(99, not event["found"], f"a secret is in the {event['place']} {self.at(event['time'])}")
        for event in self.record.of("log"):
            self.hold(
                96,
                event["mode"] == 0o600 and not event["found"],
                f"{event['name']} has mode {event['mode']:o}, or a key",
            )
