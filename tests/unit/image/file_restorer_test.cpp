// What happens to a process's files and directories while it is frozen.
#include "image/files/file_restorer.h"

#include <gmock/gmock.h>

#include <filesystem>

#include "image/descriptors/table.h"
#include "image/process_state.h"
#include "unit/image/moving.h"

namespace ferry::image {
namespace {

using testing::HasSubstr;

class Renames : public testing::Test {
 protected:
  Hosted start(const std::string& script) const {
    return python(fmt::format("os.chdir('{}')\n{}", directory.path, script));
  }

  void rename(const std::string& from, const std::string& to) const {
    std::filesystem::rename(directory.path + "/" + from, directory.path + "/" + to);
  }

  // The first that the source reads is the destination's answer to the list of files.
  static Result<> move_with_change_after_check(Hosted& hosted, std::function<void()> change) {
    const Route route;
    route.first().after_first_read = std::move(change);
    Move attempt(hosted);
    const Result<> copied = attempt.copy(route);
    if (copied) return attempt.commit();
    attempt.checkpointer.thaw();
    return copied;
  }

  TemporaryDirectory directory;
};

TEST_F(Renames, ProcessKeepsTheFileThatItHasOpenOrMapped) {
  directory.write("data", "old");
  Hosted hosted = start(R"(
file = os.open('data', os.O_RDONLY)
view = mmap.mmap(file, 3, prot=mmap.PROT_READ)
ready(); input()
print(os.read(file, 3).decode(), view[:].decode()))");
  must(move_with_change_after_check(hosted, [&] {
    directory.write("draft", "new");
    rename("draft", "data");
  }));
  EXPECT_EQ(finish(hosted), "old old\n");
}

TEST_F(Renames, ProcessKeepsItsWorkingDirectory) {
  Hosted hosted = start(R"(
os.mkdir('run'); os.chdir('run'); os.mkdir('input')
ready(); input()
print(os.listdir()))");
  std::ignore = move_with_change_after_check(hosted, [&] {
    rename("run", "earlier");
    std::filesystem::create_directory(directory.path + "/run");
  });
  EXPECT_EQ(finish(hosted), "['input']\n");
}

class Tables : public testing::Test {
 protected:
  // Compares the process after `change` with itself before.
  static Result<> compare_after(const std::string& change) {
    Hosted hosted = python(fmt::format(
        "a = os.open('/dev/null', os.O_RDWR); b = os.dup(a); c = os.open('/proc/stat', 0)\n"
        "ready(); input(); {}; ready(); input()",
        change));
    Process::State& process = hosted.process->state();
    FileTable files(hosted.process->pid(), "", process.replacements);
    const TreeMember member = must(process.list_tree()).front();
    const auto seen =
        must(list_descriptors(member, process.kept->pidfd(), must(list_proc(member.host_pid, "fd")),
                              process.external_fds, false));
    const auto before =
        must(inspect_descriptors(member.host_pid, seen, process.external_fds, files, false));
    must(write_all(hosted.input.get(), as_bytes("\n")));
    EXPECT_EQ(hosted.read_line(), "ready");
    const FileRestorer file_restorer(process, {});
    TreeDescriptors tree;
    return compare_descriptors(hosted.process->pid(), before, {{}, file_restorer, tree});
  }
};

TEST_F(Tables, EachDifferenceIsNamed) {
  must(compare_after("pass"));
  EXPECT_THAT(error_of(compare_after("os.close(c)")), HasSubstr("descriptors"));
  EXPECT_THAT(error_of(compare_after("os.read(c, 1)")), HasSubstr("offset"));
  EXPECT_THAT(error_of(compare_after("os.set_blocking(a, False)")), HasSubstr("flags"));
  EXPECT_THAT(error_of(compare_after(
                  "n = os.open('/dev/null', os.O_RDWR); os.dup2(n, b, False); os.close(n)")),
              HasSubstr("duplicate"));
}

}  // namespace
}  // namespace ferry::image
