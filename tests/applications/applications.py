"""How each application is prepared and run, and what counts as its results."""

import hashlib
import re
from dataclasses import dataclass
from typing import Callable

import pytest

ENVIRONMENT = {"WM_PROJECT_DIR": "/usr/share/openfoam", "OMP_WAIT_POLICY": "passive"}


@dataclass
class Application:
    preparation: str  # a script, run once in a copy of inputs/NAME
    command: str
    results: Callable  # of the standard output, and of the files' contents by their relative paths
    use_scratch: str = ""  # a script that makes the prepared input name $SCRATCH for temporary files
    shared_file: str = ""  # that one rank writes and another reads, so that they need one disk


def digests(files, pattern):
    found = {name: hashlib.sha256(contents).hexdigest()
             for name, contents in files.items() if re.fullmatch(pattern, name)}
    assert found, f"no {pattern} among {sorted(files)}"
    return found


def lines(text, pattern):
    found = re.findall(f"^.*(?:{pattern}).*$", text, re.MULTILINE)
    assert found, f"no {pattern} in {text[-2000:]}"
    return found


def gromacs_results(_, files):
    return {**digests(files, r"(.*/)?(traj\.trr|traj_comp\.xtc|ener\.edr|confout\.gro)"),
            **{name: lines(contents.decode(), r"\d\.\d{5}e[-+]\d\d|Repl ex")
               for name, contents in files.items() if name.endswith("md.log")}}


def openfoam_results(output, files):
    return {**digests(files, r"processor.*"), "log": lines(output, "Solving for|continuity")}


def espresso_results(output, files):
    return {**digests(files, r"out/silicon\.(md|msd\.dat|rdf\.dat|save/(wfc\d|charge-density)\.dat)"),
            "log": lines(output, "total energy|scf accuracy|force =")}


def phonon_results(output, files):
    return {**digests(files, r"silicon\.dyn\d"), "log": lines(output, "ddv_scf|freq ")}


def lammps_results(output, files):
    return {**digests(files, r"atoms\.\d\.dump|.*\.restart|liquid\.data"), "log": lines(output, "^step ")}


def python_results(output, files):
    return {**digests(files, r"output/.*"), "log": lines(output, "^step ")}


class Energies(list):
    """NWChem hands out work to whichever rank asks first. Native runs differ by up to 5e-9."""

    def __eq__(self, other):
        return list(self) == pytest.approx(list(other), rel=0, abs=5e-8)


def nwchem_results(output, _):
    found = lines(output, r"Total (?:DFT|SCF|MP2|CCSD\S*) energy")
    assert "CCSD(T)" in found[-1]
    return {"energies": Energies(float(line.split()[-1]) for line in found)}


WATER_BOX = "gmx solvate -cs spc216 -box 2.6 -o conf.gro -p topol.top"
MDRUN = "gmx_mpi mdrun -reprod -cpt 0.02"  # replaces its checkpoint every second
PSEUDOPOTENTIAL = "cp /usr/share/espresso/pseudo/Si.pz-vbc.UPF ."

APPLICATIONS = {
    # Three ranks for the particles and one for the mesh.
    "gromacs": Application(f"{WATER_BOX}; gmx grompp", f"{MDRUN} -ntomp 1 -npme 1", gromacs_results),
    # Two simulations in directories of their own, with two threads in each rank.
    "gromacs-replicas": Application(
        f"{WATER_BOX}; for t in 300 303; do mkdir $t; sed /^ref-t/s/300/$t/ grompp.mdp > $t/in.mdp; "
        "gmx grompp -f $t/in.mdp -o $t/topol.tpr; done",
        f"env OMP_NUM_THREADS=2 {MDRUN} -multidir 300 303 -replex 100 -reseed 1 -nsteps 3000",
        gromacs_results),
    # Goes on from a checkpoint, and appends to the first run's output.
    "gromacs-restart": Application(
        f"{WATER_BOX}; gmx grompp; gmx mdrun -nt 1 -nsteps 500", f"{MDRUN} -ntomp 1 -cpi state.cpt",
        gromacs_results),
    # Each rank keeps the last five time steps in directories of its own, and watches its input.
    "openfoam": Application("blockMesh; decomposePar", "icoFoam -parallel", openfoam_results),
    # A thread of rank 0 writes for all ranks.
    "openfoam-collated": Application(
        "blockMesh; decomposePar -fileHandler collated",
        "icoFoam -parallel -fileHandler collated -opt-switch maxThreadFileBufferSize=1e8",
        openfoam_results),
    "espresso": Application(
        PSEUDOPOTENTIAL, "pw.x -nk 2 -in md.in", espresso_results,
        use_scratch="""sed -i "s|^&control|& wfcdir = '$SCRATCH/waves'|" md.in"""),
    # Reads what pw.x has left, and makes new directories as it goes.
    "espresso-phonons": Application(
        f"{PSEUDOPOTENTIAL}; pw.x -in scf.in", "ph.x -in phonons.in", phonon_results),
    # With pools, rank 2 reads a file that rank 0 has written.
    "espresso-pools": Application(
        f"{PSEUDOPOTENTIAL}; pw.x -in scf.in", "ph.x -nk 2 -in phonons.in", phonon_results,
        shared_file="out/_ph0/silicon.save/charge-density.dat"),
    # Each rank appends to a dump of its own, and rank 0 writes two restart files in turn.
    "lammps": Application("lmp -in prepare.in -log none", "lmp -in melt.in", lammps_results),
    # mpi4py and NumPy. It imports a module from its working directory, and so leaves a __pycache__.
    "python": Application("python3 prepare.py", "python3 model.py", python_results),
    # One-sided communication throughout, and integrals in a file for each rank.
    "nwchem": Application(
        "true", "nwchem.openmpi water.nw", nwchem_results,
        use_scratch='sed -i "1a scratch_dir $SCRATCH" water.nw'),
    # Updates the database and the orbitals of an earlier run.
    "nwchem-restart": Application(
        "sed /^task/d water.nw > first.nw; echo task dft energy >> first.nw; "
        "nwchem.openmpi first.nw", "nwchem.openmpi restart.nw", nwchem_results,
        use_scratch='sed -i "1a scratch_dir $SCRATCH" restart.nw'),
}
