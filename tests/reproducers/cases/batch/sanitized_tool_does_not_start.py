import subprocess

from batch_site import CONTROL, HEADER, require, site_of

SOURCE = """#include <stdio.h>
const char* __asan_default_options(void) { return "detect_leaks=0"; }
int main(void) { puts("fine"); }
"""

with site_of(2) as site:
    site.user.write("tool.c", SOURCE)
    subprocess.run("gcc -fsanitize=address -o tool tool.c", shell=True, cwd=site.user.home, check=True)
    outcome = site.end_of(site.sbatch(HEADER + "./tool\n", plain=CONTROL))
    said = site.user.read("out").strip()
    require((outcome, said) == ("COMPLETED 0:0", "fine"), f"the job is {outcome}: {said}")
