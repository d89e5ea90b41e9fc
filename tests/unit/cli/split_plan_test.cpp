#include "cli/keep/split_plan.h"

#include <gmock/gmock.h>

namespace ferry::cli {
namespace {

SplitFacts facts_of_idle_site() {
  return {.job = {.nodes = {"n0", "n1", "n2"}, .can_be_requeued = true},
          .listed_nodes = {"n0", "n1", "n2"},
          .script = "#!/bin/bash\nmpirun ocean\n"};
}

bool is_split_after(const std::function<void(SplitFacts&)>& change) {
  SplitFacts facts = facts_of_idle_site();
  change(facts);
  return !find_reason_to_stay_whole(facts);
}

TEST(SplitPlan, OnlyAJobThatGetsItsNodesBackUnchangedGivesThemUp) {
  EXPECT_TRUE(is_split_after([](auto&) {}));
  EXPECT_FALSE(is_split_after([](auto& facts) { facts.job.can_be_requeued = false; }));
  for (const auto fact : {&SplitFacts::do_others_wait, &SplitFacts::has_waited_in_vain,
                          &SplitFacts::has_other_steps, &SplitFacts::has_node_out_of_service})
    EXPECT_FALSE(is_split_after([&](auto& facts) { facts.*fact = true; }));
  using Site = scheduler::SiteFacts;
  for (const auto fact : {&Site::hides_jobs, &Site::has_prolog, &Site::has_epilog,
                          &Site::has_private_directories, &Site::suspends_jobs})
    EXPECT_FALSE(is_split_after([&](auto& facts) { facts.site.*fact = true; }));
  using Job = scheduler::JobFacts;
  for (const auto fact : {&Job::is_of_array, &Job::is_heterogeneous, &Job::is_preempted,
                          &Job::is_exclusive, &Job::has_unequal_nodes})
    EXPECT_FALSE(is_split_after([&](auto& facts) { facts.job.*fact = true; }));
  EXPECT_FALSE(is_split_after([](auto& facts) { facts.listed_nodes.erase("n2"); }));
}

TEST(SplitPlan, ASplitKeepsWithinTheUsersLimits) {
  EXPECT_TRUE(is_split_after([](auto& facts) { facts.limits.more_jobs = 2; }));
  EXPECT_FALSE(is_split_after([](auto& facts) { facts.limits.more_jobs = 1; }));
  EXPECT_TRUE(is_split_after([](auto& facts) { facts.limits.more_submissions = 4; }));
  EXPECT_FALSE(is_split_after([](auto& facts) { facts.limits.more_submissions = 3; }));
}

TEST(SplitPlan, AScriptThatWouldBypassTheStandInsStaysWhole) {
  for (const std::string text :
       {"/opt/mpi/bin/mpirun a", "MPI=$ROOT/bin/mpiexec", "x=$(/usr/bin/srun hostname)",
        "mpirun.openmpi a", "srun a\nn=$(squeue -j $SLURM_JOB_ID -o %D)",
        "srun a\nsrun -o log.%t b", "srun a\nmodule load mpi"})
    EXPECT_TRUE(find_bypass_in_script("#!/bin/sh\n" + text, {})) << text;
  EXPECT_TRUE(find_bypass_in_script("#!/bin/csh\nsrun a\nmpirun b", {"mpirun"}));
}

TEST(SplitPlan, BashKeepsTheStandInsFirstOnlyOutsideFunctionsAndSubshells) {
  for (const std::string text :
       {"f() {\n module load a\n mpirun a\n}", "(module load a; mpirun a)"})
    EXPECT_TRUE(find_bypass_in_script("#!/bin/bash\nsrun a\n" + text, {})) << text;
  for (const std::string text :
       {"f() {\n module load a\n}\nf\nmpirun a", "PATH=$(pwd):${PATH}\nsrun a"})
    EXPECT_FALSE(find_bypass_in_script("#!/bin/bash\nsrun a\n" + text, {})) << text;
}

TEST(SplitPlan, OrdinaryScriptsAreSplit) {
  for (const std::string text :
       {"module load mpi\nmpirun a >mpirun.log\nmodule load nco", "# /usr/bin/srun a\nsrun a # ssh",
        "n=$(squeue -o %D)\nsrun -N $n a\nsqueue -o %L", "rsync -a input/ /tmp\nferry run a"})
    EXPECT_FALSE(find_bypass_in_script("#!/usr/bin/env bash\n" + text, {"mpiexec"})) << text;
}

}  // namespace
}  // namespace ferry::cli
