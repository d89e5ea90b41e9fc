// Ranks that arrive together hold each file once.
#include "image/held_file.h"

#include <fcntl.h>

#include <list>

#include "unit/image/moving.h"

namespace ferry::image {
namespace {

std::ptrdiff_t count_own_descriptors(std::string_view name) {
  return std::ranges::count_if(must(list_proc(getpid(), "fd")), [&](int number) {
    return read_link(path_to(number)).value_or("").ends_with(name);
  });
}

TEST(HeldFiles, ArrivingRanksShareADescriptorAndEachGetsItsOwnMount) {
  std::list<Hosted> ranks;
  std::list<Move> moves;
  for (int i = 0; i < 3; ++i) {
    ranks.push_back(
        python("def mount(f): return open(f'/proc/self/fdinfo/{f.fileno()}').readlines()[2]\n"
               "file = open(os.__file__); ready(); input()\n"
               "print(mount(file).split()[0], mount(file) == mount(open(os.__file__)))"));
    must(moves.emplace_back(ranks.back()).copy(Route()));
  }
  EXPECT_EQ(count_own_descriptors("/libc.so.6"), 1);
  EXPECT_EQ(count_own_descriptors("/os.py"), 1);
  EXPECT_EQ(count_own_descriptors("/usr/lib"), 0);
  for (Move& each : moves) must(each.commit());
  moves.clear();
  EXPECT_EQ(count_own_descriptors("/libc.so.6"), 0);
  for (Hosted& each : ranks) EXPECT_EQ(finish(each), "mnt_id: True\n");
}

TEST(HeldFiles, AReplacementIsNeverTakenForTheFile) {
  const TemporaryDirectory directory;
  const std::string path = directory.path + "/file";
  directory.write("file", "checked");
  const auto hold = [&] {
    struct stat status{};
    stat(path.c_str(), &status);
    return HeldFile(must(open_file(path, O_PATH)), status, getpid());
  };
  const HeldFile first = hold();
  const HeldFile second = hold();
  EXPECT_EQ(must(read_file(path_to(must(second.get())->get()))), "checked");
  std::filesystem::remove(path);
  directory.write("file", "swapped");
  EXPECT_EQ(must(read_file(path_to(must(first.get())->get()))), "checked");
  EXPECT_THAT(error_of(second.get()), testing::HasSubstr("was replaced"));
}

}  // namespace
}  // namespace ferry::image
