"""The messages that the ranks of one run have sent and received."""

from collections import defaultdict

from .base import first_difference

Facts = dict[str, list[str]]
Messages = dict[tuple[str, int, int], list[str]]


def messages_by_pair(facts_of_ranks: list[Facts]) -> tuple[Messages, Messages]:
    """The sent and the received ones, in their order, by lane, sender and receiver."""
    sent: Messages = defaultdict(list)
    received: Messages = defaultdict(list)
    for rank, facts in enumerate(facts_of_ranks):
        for kind, lists in ("S", sent), ("R", received):
            for line in facts[kind]:
                lane, peer, message = line.split(" ", 2)
                lists[(lane, rank, int(peer)) if kind == "S" else (lane, int(peer), rank)].append(message)
    return sent, received


def faults_of_reference(facts_of_ranks: list[Facts]) -> list[str]:
    """Where the run under plain mpirun contradicts itself. Its results then say nothing about ferry's."""
    sent, received = messages_by_pair(facts_of_ranks)
    is_complete = all(facts["Z"] for facts in facts_of_ranks)
    return [
        f"the reference under plain mpirun is wrong, from {pair[1]} to {pair[2]}: {difference}"
        for pair in sorted(sent.keys() | received.keys())
        if (difference := first_difference(received[pair], sent[pair], is_complete))
    ]
