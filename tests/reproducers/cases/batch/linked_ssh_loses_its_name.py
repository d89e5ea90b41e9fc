import subprocess

from batch_site import CONTROL, HEADER, require, site_of

SOURCE = """#include <stdio.h>
int main(int count, char** words) { puts(words[0]); }
"""

with site_of(2) as site:
    site.user.write("tool.c", SOURCE)
    subprocess.run("gcc -o tool tool.c && ln -s tool ssh", shell=True, cwd=site.user.home, check=True)
    outcome = site.end_of(site.sbatch(HEADER + "./ssh -V\n", plain=CONTROL))
    said = site.user.read("out").strip()
    require((outcome, said) == ("COMPLETED 0:0", "./ssh"), f"the job is {outcome}: {said}")
