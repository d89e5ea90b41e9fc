#include "scheduler/needed_nodes.h"

#include <gtest/gtest.h>

namespace ferry::scheduler {
namespace {

TEST(NoKill, IsFoundInAnySpelling) {
  for (const char* script :
       {"#!/bin/sh\n#SBATCH --no-kill\nrun", "#!/bin/sh\n\n  # a remark\n#SBATCH -N 4 -k # why",
        "#SBATCH --no-kill=off\n#SBATCH\t--no-kill"}) {
    EXPECT_TRUE(script_has_no_kill(script)) << script;
  }
}

TEST(NoKill, DoesNotCountWhereSbatchIgnoresOrRevokesIt) {
  for (const char* script :
       {"", "#SBATCH", "##SBATCH --no-kill", " #SBATCH --no-kill", "#SBATCH -N 4 # --no-kill",
        "module load mpi\n#SBATCH --no-kill", "#SBATCH -k\n#SBATCH --no-kill=off", "#SBATCH -koff",
        "#SBATCH -k\n#SBATCH hetjob\n#SBATCH -N 1"}) {
    EXPECT_FALSE(script_has_no_kill(script)) << script;
  }
}

TEST(NoKill, ACommandLineMayTurnNoKillOff) {
  for (const char* line :
       {"sbatch --no-kill=off job", "sbatch -N2 --no-k=no job", "sbatch -Qkoff job"})
    EXPECT_TRUE(may_turn_off_no_kill(line)) << line;
  for (const char* line :
       {"", "sbatch job",
        "sbatch --no-kill -k --no-kill=set -Jkraken --kill-on-invalid-dep=no job"})
    EXPECT_FALSE(may_turn_off_no_kill(line)) << line;
}

TEST(NoKill, CountsOnlyAmongTheOptionsOfTheCommandLine) {
  for (const char* line : {"salloc --no-kill -N3 ferry run", "sbatch -N 3 --time 10 -Qk job",
                           "/usr/bin/sbatch --exclusive -J sea --no-kill=set job"})
    EXPECT_TRUE(turns_on_no_kill(line)) << line;
  for (const char* line : {"salloc -N3 srun -k model", "salloc --exclusive srun --no-kill model",
                           "sbatch --wrap srun -k model", "sbatch job --no-kill",
                           "sbatch -J -k job", "sbatch -koff job", "salloc -k -N1 : -N2 sh"})
    EXPECT_FALSE(turns_on_no_kill(line)) << line;
}

}  // namespace
}  // namespace ferry::scheduler
