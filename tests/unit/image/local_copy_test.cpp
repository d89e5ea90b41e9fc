#include "unit/image/local_copy.h"

#include <sys/mman.h>
#include <sys/xattr.h>

#include <random>

#include "image/local/left_stores.h"
#include "image/local/paths.h"

namespace ferry::image::local {
namespace {

// On a disk and on a tmpfs, which differ in their times and in the order of their listings.
class LocalPasses : public testing::TestWithParam<const char*> {
 protected:
  LocalCopy files{GetParam()};
};

INSTANTIATE_TEST_SUITE_P(On, LocalPasses, testing::Values("/var/tmp", "/dev/shm"));

TEST(LeftStores, FilesThatWereSetAsideAreNoStore) {
  const TemporaryDirectory root("/tmp");
  run_shell(root.path, "mkdir .ferry-store-0123456789abcdef .ferry-store-old-0123456789abcdef");
  EXPECT_EQ(stores_in(root.path), std::vector{root.path + "/.ferry-store-0123456789abcdef"});
}

TEST_P(LocalPasses, KeepEveryKindOfFile) {
  files.change_and_pass(
      "mkdir -p a/b empty; echo one >a/b/file; ln a/b/file second; ln -s nowhere a/link; "
      "mkfifo a/pipe; : >none; touch -d 2001-02-03 second a/b; chmod 444 second; chmod 555 a/b");
  EXPECT_EQ(files.change_and_pass("true"), 0U);
}

TEST_P(LocalPasses, CompleteOneThatWasCutShort) {
  run_shell(files.source.path, "mkdir a; echo one >a/file; ln a/file second; chmod 555 a");
  std::stop_source cut;
  cut.request_stop();
  files.pass("true", cut.get_token());
  EXPECT_EQ(files.sender.sent_bytes(), 0U);
  EXPECT_EQ(files.change_and_pass("true"), 4U);

  run_shell(files.source.path, "echo later >third");
  files.pass("true", cut.get_token());
  EXPECT_EQ(files.change_and_pass("true"), 6U);
}

TEST_P(LocalPasses, KeepHolesAndReservedSpace) {
  const std::uint64_t sent = files.change_and_pass(
      "truncate -s 64M sparse; echo x | dd of=sparse bs=1M seek=30 conv=notrunc status=none; "
      ": >reserved; fallocate -n -l 2M reserved");
  EXPECT_LT(sent, 4 * mebibyte);
  EXPECT_LT(status_at(AT_FDCWD, files.copy() + "/sparse")->allocated_bytes, 4 * mebibyte);
  EXPECT_GE(status_at(AT_FDCWD, files.copy() + "/reserved")->allocated_bytes, 2 * mebibyte);
}

TEST_P(LocalPasses, KeepAttributesThatChangeBetweenThem) {
  files.change_and_pass("echo one >file");
  if (setxattr((files.source.path + "/file").c_str(), "user.unit", "K", 1, 0) != 0)
    GTEST_SKIP() << "this file system has no attributes for users";
  files.pass();
  char value = 0;
  EXPECT_EQ(getxattr((files.copy() + "/file").c_str(), "user.unit", &value, 1), 1);
  EXPECT_EQ(value, 'K');
}

TEST_P(LocalPasses, SendOnlyWhatHasChangedOfALargeFile) {
  EXPECT_EQ(files.change_and_pass("mkdir d; head -c 8M /dev/urandom >d/large"), 8 * mebibyte);
  EXPECT_EQ(files.change_and_pass("echo x | dd of=d/large bs=1M seek=3 conv=notrunc status=none"),
            block_bytes);
  EXPECT_EQ(files.change_and_pass("echo more >>d/large"), 5U);
  EXPECT_EQ(files.change_and_pass("mv d e; mv e/large e/renamed; ln e/renamed linked"), 0U);
  EXPECT_EQ(files.change_and_pass("fallocate -p -o 1M -l 1M linked"), 0U);
  EXPECT_LE(files.change_and_pass("truncate -s 3000000 linked"), block_bytes);
}

TEST_P(LocalPasses, SeeAWriteThatRestoresTheTime) {
  files.change_and_pass("echo one >file; touch -d 2001-02-03 file");
  files.change_and_pass("echo two >file; touch -d 2001-02-03 file");
}

TEST_P(LocalPasses, SeeASecondStoreThroughAMapping) {
  run_shell(files.source.path, "echo aaaa >file");
  const Fd file = must(open_file(files.source.path + "/file", O_RDWR));
  auto* const bytes = static_cast<char*>(mmap(nullptr, 4, PROT_WRITE, MAP_SHARED, file.get(), 0));
  bytes[0] = 'b';
  files.change_and_pass("sleep 0.02");
  bytes[1] = 'c';
  munmap(bytes, 4);
  files.pass();
  EXPECT_EQ(must(read_file(files.copy() + "/file")), "bcaa\n");
}

TEST_P(LocalPasses, CatchUpWithWhatChangedDuringTheLastOne) {
  run_shell(files.source.path, "mkdir d; for f in a b c d/e f; do seq 9999 >$f; done; ln a g");
  files.pass("rm a; : >b; seq 99999 >c; rm -r d; echo file >d; rm f; mkfifo f");
  files.change_and_pass("true");
  run_shell(files.source.path, "mv g h; echo x >>c");
  files.pass("rm h c");
  files.change_and_pass("true");
}

TEST_P(LocalPasses, ListEveryNameInTheOrderOfTheSource) {
  files.change_and_pass("touch q w e r t y");
  files.change_and_pass("rm e; touch u i o; mv q p");
  std::string listed;
  std::vector<CopiedFile> copied;
  files.receiver.add_copied_files(copied);
  for (const CopiedFile& file : copied) {
    EXPECT_EQ(file.source, status_at(AT_FDCWD, file.path)->id);
    if (file.path != files.source.path) listed += last_name_of(file.path) + '\n';
  }
  EXPECT_EQ(listed, shell_output(files.source.path, "ls -U"));
  EXPECT_EQ(shell_output(files.copy(), "ls -U"), listed);
}

TEST_P(LocalPasses, FollowRandomChanges) {
  constexpr std::array commands{"echo {2} >>{0}", "seq {2} >{0}",  "mv -T {0} {1}",
                                "ln {0} {1}",     "ln -s {2} {0}", "mkdir {0}",
                                "mkdir -p {0}",   "rm -rf {0}",    "truncate -s {2} {0}",
                                "chmod 500 {0}",  "chmod 750 {0}", "touch -hd @{2} {0}"};
  std::mt19937 random(1);  // NOLINT(cert-*): the test must repeat
  const auto some_path = [&] {
    std::string path(1, static_cast<char>('a' + random() % 3));
    while (random() % 2 == 0) path += {'/', static_cast<char>('a' + random() % 3)};
    return path;
  };
  for (int round = 0; round < 25 && !HasFailure(); ++round) {
    std::string script = "set +e; exec 2>/dev/null; ";
    for (int step = 0; step < 12; ++step) {
      script += fmt::format(fmt::runtime(commands[random() % commands.size()]), some_path(),
                            some_path(), random() % 200'000) +
                "; ";
    }
    files.change_and_pass(script + "true");
  }
}

}  // namespace
}  // namespace ferry::image::local
