"""make_manuals.py FERRY SHARE: writes the man pages and the bash completion under SHARE.

Commands and options come from ferry's own --help, so none can be forgotten. A page goes on with the
prose in docs/man/PAGE.roff, if there is any.
"""

import re
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).parent
FERRY, SHARE = sys.argv[1], Path(sys.argv[2])


class Help:
    """`entries` has a (names, value's name, meaning) for each option, operand or command."""

    def __init__(self, *command):
        self.page = "-".join(["ferry", *command])
        text = subprocess.check_output([FERRY, *command, "--help"], text=True)
        self.summary = text.splitlines()[0]
        self.usage = re.search(r"^Usage: (.*)", text, re.MULTILINE)[1]
        self.entries = []
        # A long entry's meaning is on the next line, deeply indented.
        for line in re.findall(r"^  (\S.*)", re.sub(r"\n {3,}", "  ", text), re.MULTILINE):
            term, _, meaning = line.partition("  ")
            names, _, value = term.partition(" ")
            self.entries.append((names.split(","), value if names[0] == "-" else "", meaning.strip()))

    def options(self):
        return [(name, value) for names, value, _ in self.entries for name in names if name[0] == "-"]


def escaped(text):
    return r"\&" + text.replace("\\", r"\e").replace("-", r"\-")


def write_page(help, heading, term_of, ending=""):
    text = (f".TH {help.page.upper()} 1\n.SH NAME\n{help.page} \\- {help.summary}\n"
            f".SH SYNOPSIS\n{escaped(help.usage)}\n.SH {heading}\n")
    for names, value, meaning in help.entries:
        term = ", ".join(term_of(escaped(name)) for name in names)
        text += f".TP\n{term} \\fI{escaped(value)}\\fR\n{escaped(meaning)}.\n"
    prose = HERE.parent / f"docs/man/{help.page}.roff"
    text += (prose.read_text() if prose.exists() else "") + ending
    write(SHARE / f"man/man1/{help.page}.1", text)


def write_completion(commands):
    options = "".join(f"\n  [{command}]='{' '.join(name for name, _ in help.options())}'"
                      for command, help in commands.items())
    values = "".join(f"\n  ['{command} {name}']='{value}'" for command, help in commands.items()
                     for name, value in help.options() if value)
    script = (HERE / "completion.bash").read_text()
    write(SHARE / "bash-completion/completions/ferry",
          script.replace("@OPTIONS@", options).replace("@VALUES@", values))


def write(path, text):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)


def main():
    top = Help()
    commands = {names[0]: Help(names[0]) for names, _, _ in top.entries}
    for help in commands.values():
        write_page(help, "OPTIONS", r"\fB{}\fR".format, ".SH SEE ALSO\n.BR ferry (1)\n")
    write_completion(commands)
    write_page(top, "COMMANDS", r"\fBferry\-{}\fR(1)".format)


if __name__ == "__main__":
    main()
