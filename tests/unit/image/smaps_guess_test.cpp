#include "image/replay/smaps_guess.h"

#include <gtest/gtest.h>

namespace ferry::image {
namespace {

constexpr std::string_view earlier = "00010000-00020000 rw-p 00000000 00:00 0 \nVmFlags: rd wr\n";

TEST(SmapsGuess, KeepsTheFieldsOfAGrownMappingBesideTheStub) {
  const std::string grown = "00010000-00030000 rw-p 00000000 00:00 0 \n";
  const std::string stub = "200000000000-200000001000 r-xp 00000000 00:00 0 \n";
  EXPECT_EQ(guess_smaps(earlier, grown + stub), grown + "VmFlags: rd wr\n" + stub);
}

TEST(SmapsGuess, GivesUpOnANewOrChangedMapping) {
  EXPECT_FALSE(guess_smaps(earlier, "00040000-00050000 rw-p 00000000 00:00 0 \n"));
  EXPECT_FALSE(guess_smaps(earlier, "00010000-00020000 r--p 00000000 00:00 0 \n"));
}

}  // namespace
}  // namespace ferry::image
