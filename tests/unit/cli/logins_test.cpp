#include "cli/keep/logins.h"

#include <gmock/gmock.h>

#include "base/text.h"

namespace ferry::cli {
namespace {

std::string destination_in(std::string_view line) {
  const std::vector<std::string_view> pieces = split(line, " ");
  const std::vector<std::string> words(pieces.begin(), pieces.end());
  const std::optional<std::size_t> index = find_destination(words);
  return index ? words[*index] : "";
}

TEST(Logins, TheDestinationIsTheFirstWordThatIsNoOptionOrValue) {
  EXPECT_EQ(destination_in("ssh n1 ls n2"), "n1");
  EXPECT_EQ(destination_in("ssh -x -oForwardAgent=no -l n2 -p22 -- me@n1 scp -t /tmp"), "me@n1");
  EXPECT_EQ(destination_in("ssh -qJ n2 -oProxyJump=db n1"), "n1");
  EXPECT_EQ(destination_in("ssh -V"), "");
  EXPECT_EQ(destination_in("ssh -l"), "");
}

}  // namespace
}  // namespace ferry::cli
