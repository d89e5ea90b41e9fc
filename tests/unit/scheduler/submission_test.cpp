#include "scheduler/submission.h"

#include <gmock/gmock.h>

namespace ferry::scheduler {
namespace {

using testing::ElementsAre;

SubmitLine line_of(const std::vector<std::string>& words) {
  return parse_submit_line(words).value();
}

TEST(Submission, TheScriptIsTheFirstWordThatNoOptionTakes) {
  EXPECT_THAT(
      line_of({"-QN", "2", "-k", "--exclusive", "--mem", "1G", "--wait", "job", "-x"}).operands,
      ElementsAre("job", "-x"));
  EXPECT_THAT(line_of({"--wait-all-nodes", "1", "--exclu=n1", "-Wo", "out", "--", "-job"}).operands,
              ElementsAre("-job"));
}

TEST(Submission, AScriptWithItsOwnNodeSharesOnlyTheAccountWithTheOthers) {
  const SubmitLine line =
      line_of({"-Aocean", "-N", "8", "--out=log", "-t", "9-0", "-x", "n1", "-pfast"});
  EXPECT_THAT(words_for_script(line, "service"),
              ElementsAre("-Aocean", "--out=log", "-t", "9-0", "--partition=service", "--nodes=1",
                          "--ntasks=1"));
  EXPECT_THAT(words_for_nodes(line, "s0"),
              ElementsAre("-Aocean", "-N", "8", "-x", "n1", "-pfast", "--exclude=s0,n1"));
}

TEST(Submission, TheLastSignalCounts) {
  const Warning warning =
      parse_warning(signal_option(line_of({"--signal=TERM", "--signal", "B:USR1@90"}))).value();
  EXPECT_TRUE(warning.signal == "USR1" && warning.is_for_script && warning.lead == 90s);
  EXPECT_FALSE(parse_warning("ABRT").value().is_for_script);
}

}  // namespace
}  // namespace ferry::scheduler
