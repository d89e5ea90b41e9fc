"""What starts without --common-cpu starts with it."""

import subprocess
from pathlib import Path

import pytest

from harness import Ferry


def build(ferry: Ferry, library: str, main: str) -> Path:
    def compile_text(text: str, *options: str) -> None:
        subprocess.run(["cc", "-xc", "-", "-xnone", "-Wl,-z,lazy", *options], input=text, text=True, check=True,
                       cwd=ferry.directory)
    compile_text(library, "-shared", "-fPIC", "-o", "libpart.so")
    compile_text(f"#include <stdio.h>\n{main}", "./libpart.so", "-Wl,--allow-shlib-undefined", "-o", "model")
    return ferry.directory / "model"


def test_a_library_may_name_a_function_that_nobody_has_or_calls(ferry: Ferry) -> None:
    """As MKL's do."""
    model = build(ferry, "void absent(void); double half(double x) { if (x < 0) absent(); return x / 2; }",
                  'double half(double); int main() { printf("%g", half(5)); }')
    assert ferry.run("-n", 1, "--common-cpu", model).ok().stdout == "2.5"


@pytest.mark.parametrize("as_interpreter", [False, True])
def test_a_library_may_have_large_thread_local_arrays(ferry: Ferry, as_interpreter: bool) -> None:
    """As Fortran's threadprivate ones. The program is started twice for that, which it must not notice."""
    model = build(ferry, "__thread char table[1 << 20] = {7};", """
        #include <sys/prctl.h>
        extern __thread char table[];
        int main(int count, char** words) {
          char name[16];
          prctl(PR_GET_NAME, name);
          printf("%d %s", table[0], name);
          while (*words) printf(" '%s'", *words++);
        }""")
    script = ferry.directory / "script"
    script.write_text(f"#!{model} -x\n")
    script.chmod(0o755)
    command = [script if as_interpreter else model, "", "a b"]
    plain = ferry.run("-n", 1, *command).ok().stdout
    assert plain.startswith("7 ") and ferry.run("-n", 1, "--common-cpu", *command).ok().stdout == plain
