#include "cli/launch/hosts.h"

#include <gmock/gmock.h>

#include "scheduler/variables.h"

namespace ferry::cli {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Each host as "NAME=HOST:PORT*SLOTS", or the error.
std::string shown(const Result<std::vector<Host>>& hosts) {
  if (!hosts) return hosts.error().message;
  std::string text;
  for (const Host& host : *hosts) {
    text += fmt::format("{}{}={}:{}*{}", text.empty() ? "" : " ", host.name, host.address.host,
                        host.address.port, host.slots ? std::to_string(*host.slots) : "any");
  }
  return text;
}

TEST(HostFile, TakesTheSyntaxOfMpirunHydraAndSlurm) {
  EXPECT_EQ(shown(parse_host_file("# nodes\n\na slots=4 max_slots=8 # big\r\nb:2\nn[08-09]\n"
                                  "c max_slots = 3",
                                  Ports::none)),
            "a=a:0*4 b=b:0*2 n08=n08:0*any n09=n09:0*any c=c:0*3");
}

TEST(HostFile, NamesTheLineThatIsWrong) {
  EXPECT_THAT(shown(parse_host_file("a\n\nb slots=many\n", Ports::none)), HasSubstr("line 3"));
  EXPECT_THAT(shown(parse_host_file("a speed=3", Ports::none)), HasSubstr("'speed'"));
  EXPECT_THAT(shown(parse_host_file("# nothing\n", Ports::none)), HasSubstr("no host"));
  EXPECT_THAT(shown(parse_host_file("a port=7000", Ports::none)), HasSubstr("--launcher none"));
  EXPECT_THAT(shown(parse_host_file("a name=b\nb", Ports::none)), HasSubstr("two nodes"));
}

TEST(HostList, CountsRepeatsAsSlots) {
  EXPECT_EQ(shown(parse_host_list("a,b,a,c:2,c:3", Ports::none)), "a=a:0*2 b=b:0*1 c=c:0*5");
}

TEST(HostList, TellsPortsFromSlots) {
  EXPECT_EQ(shown(parse_host_list("a,b:4,c:1024,d:80:2", Ports::allowed)),
            "a=a:7600*any b=b:7600*4 c=c:1024*any d=d:80*2");
  EXPECT_EQ(shown(parse_host_list("c:1024", Ports::none)), "c=c:0*1024");
}

TEST(HostList, NamesAgentsThatShareAHostByTheirPorts) {
  EXPECT_EQ(shown(parse_host_list("h:[7001-7002]", Ports::allowed)),
            "h:7001=h:7001*any h:7002=h:7002*any");
}

TEST(HostList, KeepsTheUserOutOfTheName) {
  const Host host = parse_host_list("ada@a:2", Ports::none).value().front();
  EXPECT_EQ(host.user, "ada");
  EXPECT_EQ(host.name, "a");
}

TEST(HostList, RejectsWhatCouldHarmOrMislead) {
  for (const char* list : {"-oProxyCommand", "-x@a", "a;b", "$(a)", "a:", ":4", "a::4", "a:0",
                           "a:70000", "a:1:2:3", "a b", ""}) {
    EXPECT_FALSE(parse_host_list(list, Ports::allowed)) << list;
  }
}

TEST(SlurmCounts, ExpandRuns) {
  EXPECT_THAT(scheduler::expand_counts("72(x2),36").value(), ElementsAre(72, 72, 36));
  for (const char* text : {"x", "4(xy)", "1(x4000000000)"}) {
    EXPECT_FALSE(scheduler::expand_counts(text)) << text;
  }
}

}  // namespace
}  // namespace ferry::cli
