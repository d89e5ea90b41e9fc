"""What the forgeries share."""

from ..base import attempts

FORGERIES = []


def breaks(promise, needs_exit_0=True):
    def add(function):
        function.needs_exit_0 = needs_exit_0
        FORGERIES.append((promise, function))

    return add


def require_present_launcher(record):
    """Otherwise the end of a job counts against P86."""
    if any(event["what"] == "launcher away" for event in record.of("fault")):
        raise LookupError


def replace_word(lines, at, index, word):
    words = lines[at].split(" ")
    words[index] = word
    lines[at] = " ".join(words)


def spoil_value(record, name):
    values = record.facts[1]["V"]
    replace_word(values, next(at for at, line in enumerate(values) if line.startswith(name + " ")), 2, "bad")


def repeat_ticket(record, kind):
    tickets = record.facts[0]["T"]
    tickets.append(next(line for line in tickets if line.startswith(kind)))


def first_commit(record):
    return next(
        (order, move)
        for order in record.commands("drain", "move")
        for move in attempts(order)
        if move["outcome"] == "committed" and not order.get("killed") and order["end"] < record.time_of("stop") - 6
    )


def own_lines(record, stream="stdout"):
    lines = record.printed[-1][stream]
    return lines, [at for at, line in enumerate(lines) if line.startswith("@1 ")]
