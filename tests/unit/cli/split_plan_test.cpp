#include "cli/keep/split_plan.h"

#include <gmock/gmock.h>

namespace ferry::cli {
namespace {

using enum SplitPlan::Way;

SplitFacts facts_of_idle_site() {
  return {.job = {.nodes = {"n0", "n1", "n2"}, .can_be_requeued = true},
          .listed_nodes = {"n0", "n1", "n2"},
          .script = "#!/bin/bash\nmpirun ocean\n"};
}

SplitPlan::Way way_after(const std::function<void(SplitFacts&)>& change) {
  SplitFacts facts = facts_of_idle_site();
  change(facts);
  const SplitPlan plan = plan_split(facts);
  EXPECT_EQ(plan.reason.empty(), plan.way == in_place);
  return plan.way;
}

TEST(SplitPlan, OnlyAJobThatGetsItsNodesBackUnchangedGivesThemUp) {
  EXPECT_EQ(way_after([](auto&) {}), in_place);
  EXPECT_EQ(way_after([](auto& facts) { facts.limits.more_jobs = 2; }), in_place);
  EXPECT_EQ(way_after([](auto& facts) { facts.limits.more_jobs = 1; }), moves_out);
  EXPECT_EQ(way_after([](auto& facts) { facts.job.can_be_requeued = false; }), moves_out);
  for (const auto fact : {&SplitFacts::do_others_wait, &SplitFacts::has_waited_in_vain,
                          &SplitFacts::has_staged_files, &SplitFacts::has_node_out_of_service})
    EXPECT_EQ(way_after([&](auto& facts) { facts.*fact = true; }), moves_out);
  using Site = scheduler::SiteFacts;
  for (const auto fact :
       {&Site::hides_jobs, &Site::has_prolog, &Site::has_epilog, &Site::has_private_directories})
    EXPECT_EQ(way_after([&](auto& facts) { facts.site.*fact = true; }), moves_out);
}

TEST(SplitPlan, AReasonToStayWholeBeatsOneToMoveOut) {
  using Job = scheduler::JobFacts;
  for (const auto fact :
       {&Job::is_of_array, &Job::is_heterogeneous, &Job::is_preempted, &Job::has_unequal_nodes})
    EXPECT_EQ(way_after([&](auto& facts) { facts.job.*fact = facts.do_others_wait = true; }),
              stays_whole);
  EXPECT_EQ(way_after([](auto& facts) { facts.has_other_steps = true; }), stays_whole);
  EXPECT_EQ(way_after([](auto& facts) { facts.listed_nodes.erase("n2"); }), stays_whole);
}

TEST(SplitPlan, AScriptThatWouldBypassTheStandInsStaysWhole) {
  for (const std::string text :
       {"/opt/mpi/bin/mpirun a", "MPI=$ROOT/bin/mpiexec", "x=$(/usr/bin/srun hostname)",
        "mpirun.openmpi a", "ssh $node ls", "srun a\nn=$(squeue -j $SLURM_JOB_ID -o %D)",
        "srun a\nsrun -o log.%t b", "srun a\nmodule load mpi"})
    EXPECT_EQ(judge_script("#!/bin/sh\n" + text, {}).way, stays_whole) << text;
  EXPECT_EQ(judge_script("#!/bin/csh\nsrun a\nmpirun b", {"mpirun"}).way, stays_whole);
}

TEST(SplitPlan, AScriptThatNamesItsNodesDoesNotMoveOut) {
  const auto way_of = [](const std::string& text) {
    return way_after([&](auto& facts) {
      facts.script = "#!/bin/bash\n" + text;
      facts.site.has_prolog = true;
    });
  };
  for (const char* text : {"srun -w $a b", "scontrol show hostnames >hosts"})
    EXPECT_EQ(way_of(text), stays_whole) << text;
  for (const char* text : {"mpirun a\nsrun b", "mpirun a &\nwait"})
    EXPECT_EQ(way_of(text), moves_out) << text;
}

TEST(SplitPlan, BashKeepsTheStandInsFirstOnlyOutsideFunctionsAndSubshells) {
  for (const std::string text :
       {"f() {\n module load a\n mpirun a\n}", "(module load a; mpirun a)"})
    EXPECT_EQ(judge_script("#!/bin/bash\nsrun a\n" + text, {}).way, stays_whole) << text;
  for (const std::string text :
       {"f() {\n module load a\n}\nf\nmpirun a", "PATH=$(pwd):${PATH}\nsrun a"})
    EXPECT_EQ(judge_script("#!/bin/bash\nsrun a\n" + text, {}).way, in_place) << text;
}

TEST(SplitPlan, OrdinaryScriptsAreSplit) {
  for (const std::string text :
       {"module load mpi\nmpirun a >mpirun.log\nmodule load nco", "# /usr/bin/srun a\nsrun a # ssh",
        "n=$(squeue -o %D)\nsrun -N $n a\nsqueue -o %L", "rsync -a input/ /tmp\nferry run a"})
    EXPECT_EQ(judge_script("#!/usr/bin/env bash\n" + text, {"mpiexec"}).way, in_place) << text;
}

}  // namespace
}  // namespace ferry::cli
