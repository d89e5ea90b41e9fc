"""Another build of the C library, for a node that has been patched."""

import re
import subprocess
from pathlib import Path

LIBRARIES = Path("/usr/lib/x86_64-linux-gnu")
BUILD_ID_NOTE = b"\x04\0\0\0\x14\0\0\0\x03\0\0\0GNU\0"


def _output_of(*command: str | Path, cwd: Path | None = None) -> str:
    return subprocess.run(command, cwd=cwd, check=True, text=True, stdout=subprocess.PIPE).stdout


def _change_build_id(library: Path) -> None:
    contents = bytearray(library.read_bytes())
    contents[contents.index(BUILD_ID_NOTE) + len(BUILD_ID_NOTE)] ^= 1
    library.write_bytes(contents)


def unpack_other_c_library(directory: Path) -> str:
    """Returns the shell command that puts it over the installed one, in a mount namespace.

    It is a revision of Debian's libc6 other than the installed one. After a point release Debian
    offers only one revision for a while, and that one then gets other build ids.
    """
    installed = _output_of("dpkg-query", "-W", "-f", "${Version}", "libc6:amd64")
    offered = re.findall(r"\| +(\S+) \|.*Packages", _output_of("apt-cache", "madison", "libc6"))
    revision = min(offered, key=lambda each: each == installed)
    _output_of("apt-get", "download", "-qq", "-o", "APT::Sandbox::User=root", f"libc6={revision}", cwd=directory)
    _output_of("dpkg", "-x", next(directory.glob("libc6_*.deb")), directory)
    layers = list(directory.glob(f"**/lib/{LIBRARIES.name}"))
    if revision == installed:
        for library in (path for layer in layers for path in layer.rglob("*.so*")):
            _change_build_id(library)
    return f"mount -t overlay -o lowerdir={':'.join(map(str, [*layers, LIBRARIES]))} patched {LIBRARIES}"
