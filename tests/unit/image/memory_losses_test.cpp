// What a move cannot keep of a process's memory refuses it by name, or is warned of.
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "image/memory/address_space.h"
#include "image/memory/guards.h"
#include "image/process_state.h"
#include "image/trace/tracer.h"
#include "unit/image/memory_scripts.h"

namespace ferry::image {
namespace {

using testing::HasSubstr;

void accept(Hosted& hosted, const std::string& name) {
  hosted.process->state().accepted = must(AcceptedLosses::parse({name}));
}

// On a thread that sees an older kernel.
std::string prepare_without(unsigned call, Move& attempt) {
  const Manifest manifest = must(attempt.checkpointer.inspect());
  const auto prepare = [&] {
    std::array<sock_filter, 4> code{
        {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, 0), BPF_JUMP(BPF_JMP | BPF_JEQ, call, 0, 1),
         BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | ENOSYS), BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW)}};
    const sock_fprog program{code.size(), code.data()};
    prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0);
    prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &program);
    return error_of(Restorer::prepare(manifest, attempt.destination.make_host_resources()));
  };
  return std::async(std::launch::async, prepare).get();
}

TEST(MemoryLosses, SealsNeedAKernelThatHasThem) {
  if (!kernel_has_mseal()) GTEST_SKIP() << "the kernel has no mseal";
  Hosted hosted =
      memory_script("allocate(BASE, PAGE); call('mseal', BASE, PAGE, 0); ready(); input()");
  Move attempt(hosted);
  EXPECT_THAT(prepare_without(mseal_call, attempt), HasSubstr("--accept mseal"));
  accept(hosted, "mseal");
  EXPECT_THAT(prepare_without(mseal_call, attempt), testing::Not(HasSubstr("mseal")));
}

TEST(MemoryLosses, GuardsNeedAKernelThatHasThem) {
  Hosted hosted =
      memory_script("allocate(BASE, M); call('madvise', BASE, PAGE, 102); ready(); input()");
  if (!kernel_shows_guards()) GTEST_SKIP() << "the kernel does not show guards";
  Move attempt(hosted);
  EXPECT_THAT(prepare_without(SYS_madvise, attempt), HasSubstr("--accept guard-pages"));
  accept(hosted, "guard-pages");
  EXPECT_THAT(prepare_without(SYS_madvise, attempt), testing::Not(HasSubstr("guard")));
}

// The layout is as Linux 6.15 to 6.18 show it: no flag says that the mapping has a guard.
TEST(MemoryLosses, GuardsOfRawCallsAreFoundWithoutTheKernelsHint) {
  if (!kernel_shows_guards()) GTEST_SKIP() << "the kernel does not show guards";
  void* const memory =
      mmap(nullptr, mebibyte, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  ASSERT_EQ(madvise(memory, page_bytes, guard_install), 0);
  Layout layout{.mappings = {{.range = {reinterpret_cast<Address>(memory), mebibyte}}}};
  must(find_guards(getpid(), layout, false, {}, true));
  EXPECT_EQ(size_of(layout.mappings.front().guards), page_bytes);
  const Fd pagemap = must(open_file("/proc/self/pagemap", O_RDONLY));
  EXPECT_EQ(size_of(must(read_guards(pagemap.get(), layout.mappings.front().range))), page_bytes);
  munmap(memory, mebibyte);
}

TEST(MemoryLosses, TheLimitOnMappingsIsNamed) {
  const std::string limit = must(read_file("/proc/sys/vm/max_map_count"));
  if (leading_number(limit) > 100'000) GTEST_SKIP() << "the limit takes too long to reach";
  Hosted hosted = python(R"(
c = ctypes.CDLL(None)
protection = 0
while c.mmap(None, 4096, protection := 1 - protection, 0x22, -1, None) != -1: pass
ready(); input())");
  EXPECT_THAT(error_of(Move(hosted).copy(Route())), HasSubstr("vm.max_map_count"));
}

TEST(MemoryLosses, AMappingPastTheEndOfAClosedFileIsRefused) {
  Hosted hosted = memory_script(R"(
file = os.memfd_create('short'); os.ftruncate(file, PAGE)
call('mmap', BASE, 2 * PAGE, 3, 0x11, file, 0); os.close(file)
ready(); input()
)");
  EXPECT_THAT(error_of(Move(hosted).prepare()), HasSubstr("reaches past the end of /memfd:short"));
}

TEST(MemoryLosses, APrivateMappingThatShowsWritesToAClosedFileIsRefused) {
  Hosted hosted = memory_script(R"(
file = os.memfd_create('twice'); os.ftruncate(file, PAGE)
call('mmap', BASE, PAGE, 3, 0x11, file, 0); call('mmap', BASE + M, PAGE, 1, 0x12, file, 0)
os.close(file); ready(); input()
)");
  EXPECT_THAT(error_of(Move(hosted).prepare()),
              testing::ContainsRegex("a private and a shared mapping.*--accept deleted-mappings"));
}

TEST(MemoryLosses, SoIsOneThatShowsTheWritesOfAChild) {
  Hosted hosted = memory_script(R"(
file = os.memfd_create('twice'); os.ftruncate(file, PAGE)
call('mmap', BASE, PAGE, 3, 0x11, file, 0)
call('mmap', BASE + M, PAGE, 1, 0x12, file, 0); os.close(file); reader, writer = os.pipe()
if os.fork() == 0: call('munmap', BASE + M, PAGE); os.write(writer, b'.'); time.sleep(600)
call('munmap', BASE, PAGE); os.read(reader, 1); ready(); input()
)");
  EXPECT_THAT(error_of(Move(hosted).prepare()), HasSubstr("a private and a shared mapping"));
}

TEST(MemoryLosses, SharedHugetlbMemoryIsRefused) {
  if (!kernel_has_hugetlb()) GTEST_SKIP() << "the kernel has no hugetlb pages";
  Hosted hosted = memory_script(R"(
HUGETLB, NORESERVE = 0x40000, 0x4000
allocate(BASE, 2 * M, mmap.MAP_SHARED | mmap.MAP_ANONYMOUS | HUGETLB | NORESERVE); ready(); input()
)");
  EXPECT_THAT(error_of(Move(hosted).prepare()),
              testing::ContainsRegex("hugetlb.*not mapped.*--accept deleted-mappings"));
}

const std::string maps_parts_of_a_closed_file = R"(
file = os.memfd_create('parts'); os.write(file, b''.join(bytes([i]) * PAGE for i in range(9)))
call('mmap', BASE, PAGE, 3, 0x12, file, PAGE); call('mmap', BASE + M, PAGE, 1, 0x12, file, 4 * PAGE)
)";

TEST(PrivateMappingOfAClosedFile, GrowsIntoTheRestOfIt) {
  Hosted hosted = memory_script(maps_parts_of_a_closed_file + R"(
os.close(file); ready(); input()
print(open('/proc/self/maps').read().count('parts'), call('mremap', BASE, PAGE, 8 * PAGE, 0) == BASE)
print(all(holds(BASE + i * PAGE, PAGE, i + 1) for i in range(8)), holds(BASE + M, PAGE, 4))
)");
  Move aborted(hosted);
  must(aborted.copy(Route()));
  aborted.checkpointer.thaw();
  move(hosted);
  move(hosted);
  EXPECT_EQ(finish(hosted), "2 True\nTrue True\n");
}

TEST(PrivateMappingOfAClosedFile, IsRefusedWhileItIsLockedAndStaysLocked) {
  Hosted hosted = memory_script(maps_parts_of_a_closed_file + R"(
os.close(file); call('mlock', BASE + M, PAGE); ready(); input(); print('lo' in flags(BASE + M))
)");
  EXPECT_THAT(error_of(Move(hosted).copy(Route())),
              testing::ContainsRegex("deleted file.*not mapped.*--accept deleted-mappings"));
  EXPECT_EQ(finish(hosted), "True\n");
}

TEST(MemoryLosses, MuchSharedMemoryThatIsNotMappedMovesIfThatIsAccepted) {
  Hosted hosted = memory_script(R"(
allocate(BASE, 100 * M, mmap.MAP_SHARED | mmap.MAP_ANONYMOUS); fill(BASE, PAGE)
call('munmap', BASE + PAGE, 100 * M - PAGE)
ready(); input(); print(holds(BASE, PAGE), open('/proc/self/maps').read().count('/dev/zero'))
)");
  EXPECT_THAT(error_of(Move(hosted).copy(Route())),
              testing::ContainsRegex("not mapped.*64 MiB.*--accept deleted-mappings"));
  Move attempt(hosted, must(AcceptedLosses::parse({"deleted-mappings"})));
  must(attempt.copy(Route()));
  must(attempt.commit());
  EXPECT_EQ(finish(hosted), "True 1\n");
}

const std::string seals_its_vdso = R"(
libc.getauxval.restype = ctypes.c_long
vdso = libc.getauxval(33)
call('mseal', vdso, entry(vdso)['size'], 0)
ready(); input(); print('sl' in flags(vdso), time.time() > 0)
)";

TEST(SealedVdso, OfTheProcessStaysSealed) {
  if (!kernel_has_mseal()) GTEST_SKIP() << "the kernel has no mseal";
  Hosted hosted = memory_script(seals_its_vdso);
  move(hosted);
  move(hosted);
  EXPECT_EQ(finish(hosted), "True True\n");
}

// The script stands in for the restore target of a kernel that seals every vDSO.
TEST(SealedVdso, OfTheDestinationRefusesWithTheCause) {
  if (!kernel_has_mseal()) GTEST_SKIP() << "the kernel has no mseal";
  const Hosted hosted = memory_script(seals_its_vdso);
  Tracee restore_target(hosted.process->pid(), must(RemoteMemory::open(hosted.process->pid())));
  const std::string error = Tracer().run([&] {
    must(restore_target.stop().and_then([&] { return restore_target.plant_stub(); }));
    return error_of(clear_address_space(restore_target));
  });
  EXPECT_THAT(error, HasSubstr("CONFIG_MSEAL_SYSTEM_MAPPINGS"));
}

const std::string maps_a_deleted_file = R"(
path = os.environ['FERRY_SCRATCH'] + '/deleted'
with open(path, 'wb') as file: file.write(bytes([5]) * 2 * PAGE)
descriptor = os.open(path, os.O_RDONLY)
)";

TEST(MemoryLosses, ASealedOrGuardedMappingOfAnOpenFileMovesIfThatIsAccepted) {
  if (!kernel_has_mseal() || !kernel_shows_guards()) GTEST_SKIP() << "the kernel lacks one of them";
  for (const auto& [change, flag] : {std::pair("call('mseal', BASE, 2 * PAGE, 0)", "sl"),
                                     std::pair("call('madvise', BASE + PAGE, PAGE, 102)", "gu")}) {
    Hosted hosted = memory_script(maps_a_deleted_file + fmt::format(R"(
allocate(BASE, 2 * PAGE, mmap.MAP_PRIVATE, descriptor); {}
ready(); input(); print('{}' in flags(BASE), ctypes.string_at(BASE, 1)[0])
)",
                                                                    change, flag));
    EXPECT_THAT(error_of(Checkpointer(*hosted.process).try_capture()),
                HasSubstr("cannot tell from which descriptor"));
    Move attempt(hosted);
    accept(hosted, "attributes");
    must(attempt.copy(Route()));
    must(attempt.commit());
    EXPECT_EQ(finish(hosted), "True 5\n");
  }
}

TEST(MemoryLosses, AChangedMappingOfADeletedFileMovesIfThatIsAccepted) {
  Hosted hosted = memory_script(maps_a_deleted_file + R"(
allocate(BASE, 2 * PAGE, mmap.MAP_PRIVATE, descriptor); os.close(descriptor); os.unlink(path)
fill(BASE, PAGE); call('mprotect', BASE, 2 * PAGE, 0)
ready(); input()
call('mprotect', BASE, 2 * PAGE, 1); print(holds(BASE, PAGE), holds(BASE + PAGE, PAGE, 5))
)");
  Move attempt(hosted);
  EXPECT_THAT(error_of(attempt.prepare()), HasSubstr("--accept deleted-mappings"));
  accept(hosted, "deleted-mappings");
  must(attempt.copy(Route()));
  must(attempt.commit());
  EXPECT_EQ(finish(hosted), "True True\n");
}

TEST(MemoryLosses, ADeletedLibraryMovesUnasked) {
  Hosted hosted = memory_script(R"(
import shutil
original = next(line.split()[-1] for line in open('/proc/self/maps') if '/libm.so' in line)
copy = shutil.copy(original, os.environ['FERRY_SCRATCH'] + '/copy.so')
library = ctypes.CDLL(copy); os.unlink(copy)
ready(); input(); print(library.ilogb(ctypes.c_double(8)))
)");
  move(hosted);
  move(hosted);
  EXPECT_EQ(finish(hosted), "3\n");
}

TEST(MemoryLosses, AReadOnlyMappingOfADeletedFileCannotBeMadeWritable) {
  Hosted hosted = memory_script(maps_a_deleted_file + R"(
call('mmap', BASE, PAGE, 1, mmap.MAP_SHARED | 0x10, descriptor, 0)
os.close(descriptor); os.unlink(path)
ready(); input(); print(holds(BASE, PAGE, 5), call('mprotect', BASE, PAGE, 3))
)");
  move(hosted);
  EXPECT_EQ(finish(hosted), "True -1\n");
}

TEST(MemoryLosses, ARobustMutexInASharedFileRefusesWhileItIsHeld) {
  const TemporaryDirectory directory;
  directory.write("mutex", std::string(page_bytes, '\0'));
  Hosted hosted = memory_script(fmt::format(R"(
allocate(BASE, PAGE, mmap.MAP_SHARED, os.open('{}/mutex', os.O_RDWR))
mutex, attributes = ctypes.c_void_p(BASE), ctypes.create_string_buffer(8)
libc.pthread_mutexattr_setpshared(attributes, 1); libc.pthread_mutexattr_setrobust(attributes, 1)
libc.pthread_mutex_init(mutex, attributes); libc.pthread_mutex_lock(mutex)
ready(); input(); print(libc.pthread_mutex_unlock(mutex))
input(); print(libc.pthread_mutex_lock(mutex))
)",
                                            directory.path));
  const Result<> held = Move(hosted).copy(Route());
  ASSERT_THAT(error_of(held), HasSubstr("--accept robust-mutexes"));
  EXPECT_TRUE(held.error().transient);
  must(write_all(hosted.input.get(), as_bytes("\n")));
  EXPECT_EQ(hosted.read_line(), "0");
  move(hosted);
  EXPECT_EQ(finish(hosted), "0\n");
}

TEST(MemoryWarnings, NoneForAnOrdinaryProcess) {
  Hosted hosted = memory_script("allocate(BASE, 20 * M); fill(BASE, 20 * M); ready(); input()");
  EXPECT_EQ(move(hosted, Copy::ahead), "");
  EXPECT_EQ(move(hosted, Copy::in_the_freeze), "");
}

TEST(MemoryWarnings, ForTheLockingOfFutureMappings) {
  Hosted hosted = memory_script("ready(); print(call('mlockall', 2)); input()");
  ASSERT_EQ(hosted.read_line(), "0");
  EXPECT_THAT(move(hosted, Copy::in_the_freeze), HasSubstr("mlockall(MCL_FUTURE)"));
}

TEST(MemoryWarnings, ForHugetlbPagesThatThePoolLacks) {
  if (!kernel_has_hugetlb()) GTEST_SKIP() << "the kernel has no hugetlb pages";
  Hosted hosted = memory_script(R"(
HUGETLB, NORESERVE, size = 0x40000, 0x4000, 1 << 42
ready(); print(call('mmap', BASE, size, 3, 0x32 | HUGETLB | NORESERVE, -1, 0) == BASE)
input(); fill(BASE, PAGE); print(holds(BASE, PAGE))
)");
  ASSERT_EQ(hosted.read_line(), "True");
  EXPECT_THAT(move(hosted, Copy::in_the_freeze), HasSubstr("lost hugetlb pages"));
  EXPECT_EQ(finish(hosted), "True\n");
}

TEST(LockedMemory, StaysLockedInTheSameWay) {
  Hosted hosted = memory_script(R"(
allocate(BASE, 2 * PAGE); call('mlock', BASE, PAGE); call('mlock2', BASE + PAGE, PAGE, 1)
ready(); input()
print([(entry(at)['Locked'], 'lo' in flags(at)) for at in (BASE, BASE + PAGE)])
)");
  move(hosted);
  EXPECT_EQ(finish(hosted), "[(4, True), (0, True)]\n");
}

}  // namespace
}  // namespace ferry::image
