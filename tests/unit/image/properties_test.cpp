// A thread's properties are kept, or the move is refused with a name that --accept takes.
#include <linux/landlock.h>

#include "base/codec.h"
#include "image/image.h"
#include "image/properties/compare.h"
#include "unit/image/moving.h"

namespace ferry::image {
namespace {

using testing::AllOf;
using testing::ElementsAre;
using testing::HasSubstr;

const std::string prelude = "c = ctypes.CDLL(None)\ndef ok(result): assert result >= 0\n";
const std::string runs_on = "\nready(); input(); print('runs on')";

// Forbids making directories.
const std::string enter_landlock =
    "ok(c.prctl(38, 1, 0, 0, 0)); rules = c.syscall(444, (128).to_bytes(8, 'little'), 8, 0); "
    "ok(c.syscall(446, rules, 0)); os.close(rules)";

std::string in_a_thread(const std::string& statements) {
  return fmt::format(
      "done = threading.Event()\ndef body(): {}; done.set(); time.sleep(1000)\n"
      "threading.Thread(target=body, daemon=True).start(); done.wait()",
      statements);
}

struct PropertyCase {
  const char* name;
  std::string script;
  const char* reason;
  const char* loss;
  bool needs_root = true;
};

class LostProperty : public testing::TestWithParam<PropertyCase> {
  void SetUp() override {
    if (GetParam().needs_root && geteuid() != 0) GTEST_SKIP() << "only root can do this";
    if (GetParam().script.find(enter_landlock) != std::string::npos &&
        syscall(SYS_landlock_create_ruleset, 0, 0, LANDLOCK_CREATE_RULESET_VERSION) < 0)
      GTEST_SKIP() << "the kernel has no Landlock";
  }
};

INSTANTIATE_TEST_SUITE_P(
    Changed, LostProperty,
    testing::Values(
        PropertyCase{"MountNamespace", "ok(c.unshare(0x20000))", "a mount namespace", "namespaces"},
        PropertyCase{"NetworkNamespaceOfAThread", in_a_thread("ok(c.unshare(0x40000000))"),
                     "its own net namespace", "namespaces"},
        PropertyCase{"Mount", "ok(c.mount(b'none', b'/mnt', b'tmpfs', 0, None))", "mounted /mnt",
                     "mounts"},
        PropertyCase{"Groups", "os.setgroups([4242])", "its Groups to '4242'", "credentials"},
        PropertyCase{"BoundingSet", "ok(c.prctl(24, 13, 0, 0, 0))", "CapBnd", "confinement"},
        PropertyCase{"Capabilities", "ok(c.capset(bytes.fromhex('2205082000000000'), bytes(24)))",
                     "CapPrm", "confinement"},
        PropertyCase{"Landlock", enter_landlock, "Landlock", "confinement", false},
        PropertyCase{"LandlockOfAThread", in_a_thread(enter_landlock), "Landlock", "confinement",
                     false},
        PropertyCase{"DirectoryOfAThread", in_a_thread("ok(c.unshare(0x200))"), "working directory",
                     "attributes", false}),
    [](const auto& test) { return test.param.name; });

TEST_P(LostProperty, RefusesTheMoveUnlessItIsAccepted) {
  Hosted hosted = python(prelude + GetParam().script + runs_on);
  EXPECT_THAT(
      error_of(Checkpointer(*hosted.process).freeze()),
      AllOf(HasSubstr(GetParam().reason), HasSubstr(fmt::format("--accept {}", GetParam().loss))));
  Move accepted(hosted, {{GetParam().loss}});
  must(accepted.copy(Route()));
  must(accepted.commit());
  EXPECT_EQ(finish(hosted), "runs on\n");
}

TEST(Properties, SettingsSurvive) {
  Hosted hosted = python(prelude + R"(
def stored(option): value = ctypes.c_int(); ok(c.prctl(option, ctypes.byref(value), 0, 0, 0)); return value.value
def read(name): return open('/proc/self/' + name).read().strip()
ok(c.prctl(1, 10, 0, 0, 0)); ok(c.prctl(36, 1, 0, 0, 0)); ok(c.prctl(33, 1, 1, 0, 0))
ok(c.syscall(251, 1, 0, 3 << 13))
for name, text in ('oom_score_adj', '700'), ('coredump_filter', '0x3'):
    with open('/proc/self/' + name, 'w') as file: file.write(text)
ready(); input()
print(stored(2), stored(37), c.prctl(34, 0, 0, 0, 0), c.syscall(252, 1, 0) >> 13, read('oom_score_adj'), read('coredump_filter'))
)");
  Move attempt(hosted);
  must(attempt.copy(Route()));
  EXPECT_EQ(attempt.restorer->warning(), "");
  must(attempt.commit());
  EXPECT_EQ(finish(hosted), "10 1 1 3 700 00000003\n");
}

TEST(Properties, TheRebuiltProcessIsComparedWithTheFrozenOne) {
  Hosted hosted = python(runs_on);
  Move attempt(hosted);
  must(attempt.prepare());
  must(attempt.checkpointer.freeze());
  // Stands for anything that the destination gets wrong.
  std::ofstream(proc_path(attempt.restorer->pid(), "coredump_filter")) << "0x1";
  EXPECT_THAT(error_of(Route().copy(attempt.checkpointer, *attempt.restorer)),
              HasSubstr("its coredump_filter changes from"));
  attempt.checkpointer.thaw();
  EXPECT_EQ(finish(hosted), "runs on\n");
}

struct Comparison {
  std::string of(const Properties& frozen, const Properties& rebuilt) {
    return error_of(compare_threads({frozen, source}, {rebuilt, destination}, {}, warnings));
  }

  Properties source;
  Properties destination;
  std::set<std::string> warnings;
};

TEST(Comparison, AnUnknownPropertyRefuses) {
  Comparison comparison{.source = {{"Future", "0"}}};
  EXPECT_THAT(comparison.of({{"Future", "1"}}, {}),
              AllOf(HasSubstr("Future changes from '1' to ''"), HasSubstr("--accept attributes")));
}

TEST(Comparison, HostsMayDiffer) {
  Comparison comparison{{{"Future", "0"}}, {{"Speculation", "on"}}};
  EXPECT_EQ(comparison.of(comparison.source, comparison.destination), "no error");
}

TEST(Comparison, AChangeOfSpeedWarns) {
  Comparison comparison{{{"scheduling policy", "0"}}, {{"scheduling policy", "3"}}};
  EXPECT_EQ(comparison.of(comparison.source, comparison.destination), "no error");
  EXPECT_THAT(comparison.warnings, ElementsAre("its scheduling policy changes from '0' to '3'"));
}

TEST(Credentials, GroupsMayBeGainedButNotLost) {
  const Properties few{{"Groups", "10"}};
  const Properties more{{"Groups", "10 100"}};
  EXPECT_EQ(error_of(check_credentials(few, more, {})), "no error");
  EXPECT_THAT(error_of(check_credentials(more, few, {})), HasSubstr("--accept credentials"));
}

const Mounts needed = network_mounts(parse_mounts(
    "1 0 8:1 / / rw - ext4 /dev/sda1 rw\n"
    "2 1 0:50 / /ferry-absent/my\\040project rw shared:7 - nfs4 server:/project rw\n"));

TEST(Mounts, AMissingNetworkFileSystemRefuses) {
  EXPECT_THAT(error_of(check_mounted(needed, {{"/", "nfs"}}, {})),
              AllOf(HasSubstr("/ferry-absent/my project"), HasSubstr("--accept mounts")));
  EXPECT_EQ(error_of(check_mounted(needed, needed, {})), "no error");
  EXPECT_EQ(error_of(check_mounted(needed, {{"/ferry-absent", "autofs"}}, {})), "no error");
}

TEST(Mounts, AnEmptyMountPointRefusesAndTheServersOwnDirectoryDoesNot) {
  const TemporaryDirectory directory;
  const Mounts scratch{{directory.path, "nfs4"}};
  const Mounts server{{"/proc/fs/nfsd", "nfsd"}};
  EXPECT_THAT(error_of(check_mounted(scratch, server, {})), HasSubstr("mount it there"));
  directory.write("forcing", "");
  EXPECT_EQ(error_of(check_mounted(scratch, server, {})), "no error");
  EXPECT_THAT(error_of(check_mounted(scratch, {}, {})), HasSubstr("mount it there"));
  EXPECT_THAT(error_of(check_mounted({{directory.path, "lustre"}}, server, {})),
              HasSubstr("mount it there"));
}

TEST(Mounts, TheDestinationChecksThemBeforeTheFreeze) {
  const Hosted hosted = python(runs_on);
  Manifest manifest = must(Checkpointer(*hosted.process).inspect());
  auto requirements = must(decode<Requirements>(manifest.requirements));
  alter_section<HostNeeds>(requirements.sections, "host",
                           [](HostNeeds& host) { host.network_mounts = needed; });
  manifest.requirements = encode(requirements);
  EXPECT_THAT(error_of(Restorer::prepare(manifest, Hosted().make_host_resources())),
              HasSubstr("mount it"));
}

}  // namespace
}  // namespace ferry::image
