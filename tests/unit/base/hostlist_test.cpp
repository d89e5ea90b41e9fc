#include "base/hostlist.h"

#include <gmock/gmock.h>

namespace ferry {
namespace {

using testing::ElementsAre;

TEST(Hostlist, ExpandsRangesAndKeepsPadding) {
  EXPECT_THAT(expand_hostlist("n[008-010,9],gpu[1-2]-ib,login").value(),
              ElementsAre("n008", "n009", "n010", "n9", "gpu1-ib", "gpu2-ib", "login"));
}

TEST(Hostlist, MultipliesBrackets) {
  EXPECT_THAT(expand_hostlist("r[1-2]n[9-10]:4").value(),
              ElementsAre("r1n9:4", "r1n10:4", "r2n9:4", "r2n10:4"));
}

TEST(Hostlist, RejectsWhatIsMalformedOrHuge) {
  for (const char* text : {"n[1", "n1]", "n[]", "n[3-1]", "n[a]", "n[1-]", "n[[1]]",
                           "n[0-4294967295]", "n[0-1100]x[0-1100]"}) {
    EXPECT_FALSE(expand_hostlist(text)) << text;
  }
}

TEST(Hostlist, CompressesToWhatItExpandsFrom) {
  for (const char* text : {"", "a", "n1", "local[0-511]", "n[8-11,13],m[008-010,11],x,x",
                           "n,n[1,1]", "n[099-100]", "10.0.0.[1-3]", "n99999999999"}) {
    EXPECT_EQ(compress_hostlist(expand_hostlist(text).value()), text);
  }
}

TEST(Hostlist, NamesWithPortsFoldToo) {
  for (const char* text : {"n[8-519]:7600", "n[1-170]:[7600-7602],n171:7600", "10.0.0.[1-3]:80",
                           "n[1-2]:7600,n[1-2]:7601", "a:[1-2],b:[1-2]", "n1:7600,n2"}) {
    EXPECT_EQ(compress_hostlist(expand_hostlist(text).value()), text);
  }
}

TEST(Ranges, GoBothWays) {
  EXPECT_THAT(expand_ranges("5,0-2").value(), ElementsAre(5, 0, 1, 2));
  EXPECT_EQ(compress_ranges({8, 0, 2, 1, 2, 10, 11}), "0-2,8,10-11");
  EXPECT_FALSE(expand_ranges(""));
  EXPECT_FALSE(expand_ranges("-1"));
}

}  // namespace
}  // namespace ferry
