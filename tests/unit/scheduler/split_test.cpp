#include "scheduler/split.h"

#include <gmock/gmock.h>

#include "scheduler/allocation.h"
#include "scheduler/members.h"

namespace ferry::scheduler {
namespace {

using testing::ElementsAre;

constexpr std::string_view job_of_two = R"(JobId=7 JobName=ocean
   Priority=1 Nice=0 Account=(null) QOS=low
   Requeue=1 Restarts=0 BatchFlag=1
   Partition=gpu AllocNode:Sid=head:1
   ReqNodeList=(null) ExcNodeList=(null)
   NodeList=n[0-1]
   JOB_GRES=gpu:h200:3
     Nodes=n0 CPU_IDs=0-1 Mem=100 GRES=gpu:h200:1(IDX:0),bandwidth(CNT:4G)
     Nodes=n1 CPU_IDs=0-1 Mem=200 GRES=gpu:h200:2(IDX:0,2),bandwidth(CNT:4G)
   MinCPUsNode=1 MinMemoryNode=1.50G MinTmpDiskNode=0
   OverSubscribe=NO Contiguous=0
   StdErr=/home/a b/err
)";

TEST(JobFacts, AreReadFromTheDetails) {
  const JobFacts facts = parse_job_facts(job_of_two);
  EXPECT_THAT(facts.nodes, ElementsAre("n0", "n1"));
  EXPECT_TRUE(facts.can_be_requeued && facts.has_unequal_nodes);
  EXPECT_FALSE(facts.is_of_array || facts.is_preempted || facts.is_heterogeneous);
  EXPECT_EQ(facts.error_file, "/home/a b/err");
}

// From Slurm 26.05 on, every ordinary job shows OverSubscribe=NO.
TEST(JobFacts, ARequestHasTheLargestNodesResourcesAndIsNotExclusive) {
  EXPECT_THAT(
      options_of_terms(parse_job_facts(job_of_two).terms),
      ElementsAre("--partition=gpu", "--qos=low", "--mem=1536", "--gres=gpu:h200:2,bandwidth:4G"));
  EXPECT_THAT(options_of_terms("MinMemoryNode=0 MemPerTres=gres:gpu:50\nCPU_IDs=0 Mem=100 GRES="),
              ElementsAre("--mem=100"));
  EXPECT_THAT(options_of_terms("MinMemoryNode=1M MinTmpDiskNode=2G"),
              ElementsAre("--mem=1", "--tmp=2048"));
}

TEST(JobFacts, OverSubscribeMeansExclusiveOnlyInOlderReleases) {
  EXPECT_TRUE(parse_job_facts("OverSubscribe=NO").is_exclusive);
  EXPECT_FALSE(parse_job_facts("OverSubscribe=OK").is_exclusive);
  EXPECT_TRUE(parse_job_facts("OverSubscribe=NO Exclusive=NODE").is_exclusive);
  EXPECT_FALSE(parse_job_facts("OverSubscribe=NO Exclusive=NO").is_exclusive);
}

TEST(SiteFacts, AreReadAsOldAndNewReleasesWriteThem) {
  const SiteFacts plain = parse_site_facts(
      "Epilog = (null)\nEpilogMsgTime = 2000 usec\nJobContainerType = job_container/none\n"
      "PrivateData = none\nSrunProlog = (null)");
  EXPECT_FALSE(plain.has_epilog || plain.has_private_directories || plain.hides_jobs);
  EXPECT_EQ(plain.step_prolog, "");
  const SiteFacts strict = parse_site_facts(
      "AccountingStorageEnforce = associations,limits\nEpilog[0] = /a\nPrivateData = jobs,usage");
  EXPECT_TRUE(parse_site_facts("PreemptMode = GANG,SUSPEND").suspends_jobs);
  EXPECT_FALSE(parse_site_facts("PreemptMode = REQUEUE").suspends_jobs);
  EXPECT_TRUE(strict.has_epilog && strict.hides_jobs && strict.limits_jobs);
}

TEST(Limits, TheLowestCounts) {
  const Limits limits = parse_limits(
      "GrpJobs=N(9) MaxJobs=8(1) MaxWallPJ=\nMaxWallPJ=90\nMaxJobsPU=4(2) MaxJobsAccruePU=1(0)");
  EXPECT_EQ(limits.more_jobs, 2U);
  EXPECT_EQ(limits.longest_job, 90min);
  EXPECT_FALSE(limits.more_submissions);
  EXPECT_EQ(parse_limits("GrpSubmitJobs=N(2) MaxSubmitJobsPU=3(1)").more_submissions, 2U);
  EXPECT_FALSE(parse_limits("MaxJobs=N(3) MaxJobs= MaxWallPJ=").more_jobs);
}

TEST(Roster, AMemberThatIsStoppedOrSignalledKeepsItsNode) {
  for (const std::string state : {"STOPPED", "SIGNALING", "RESIZING"}) {
    const Roster roster = parse_roster("8|" + state + "|n1|1|2|N/A|None|ferry-7-n1|", "7");
    EXPECT_THAT(roster.waiting(), testing::IsEmpty()) << state;
    EXPECT_EQ(roster.members.at(0).node, "n1");
  }
}

}  // namespace
}  // namespace ferry::scheduler
