// A rebuilt address space that differs from the frozen one refuses the move.
#include <sys/mman.h>

#include "image/image.h"
#include "image/memory/compare.h"
#include "image/replay/messages.h"
#include "image/wire.h"
#include "unit/image/memory_scripts.h"

namespace ferry::image {
namespace {

using testing::HasSubstr;

constexpr Address base = 0x3000'0000'0000;

// Changes the instructions for the mapping at `base` on their way, as a bug in the rebuild would.
class AlteredImage : public Tap {
 public:
  using Change = std::function<void(std::vector<Mapping>& all, Mapping& mapping)>;
  AlteredImage(std::unique_ptr<Stream> stream, Change change)
      : Tap(std::move(stream)), change_(std::move(change)) {}

  // The image is the first message, and its header is the first write.
  Result<> write(ByteView bytes) override {
    if (++writes_ == 1) return {};
    if (writes_ > 2) return Tap::write(bytes);
    Stage stage = must(decode<Stage>(bytes));
    alter_section<std::vector<Layout>>(std::get<Sections>(stage), "memory", [&](auto& layouts) {
      std::vector<Mapping>& all = layouts.front().mappings;
      change_(all, *std::ranges::find(all, base, [](const Mapping& it) { return it.range.start; }));
    });
    return send_message(*this, stage);
  }

 private:
  Change change_;
  int writes_ = 0;
};

// The mapping is large enough for an smaps cursor.
class AlteredRebuild : public testing::Test {
 protected:
  Result<> copy(const AlteredImage::Change& change) {
    Route route;
    route.sending.front() =
        std::make_unique<AlteredImage>(std::move(route.sending.front()), change);
    return attempt.copy(route);
  }

  Hosted hosted = memory_script(R"(
allocate(BASE, 8 * M); fill(BASE, 8 * M)
for advice in mmap.MADV_DONTDUMP, mmap.MADV_RANDOM: call('madvise', BASE, 8 * M, advice)
ready(); input(); print(holds(BASE, 8 * M), entry(BASE)['size'] == 8 * M, 'dc' in flags(BASE))
)");
  Move attempt{hosted};
};

TEST_F(AlteredRebuild, ALostFlagRefusesAndTheProcessRunsOn) {
  EXPECT_THAT(
      error_of(copy([](auto&, Mapping& it) { std::erase(it.advice, MADV_DONTDUMP); })),
      HasSubstr("0x300000000000 would differ at the destination: it has lost MADV_DONTDUMP"));
  attempt.checkpointer.thaw();
  EXPECT_EQ(finish(hosted), "True True False\n");
}

TEST_F(AlteredRebuild, LostAdviceAboutSpeedWarns) {
  must(copy([](auto&, Mapping& it) { std::erase(it.advice, MADV_RANDOM); }));
  EXPECT_THAT(attempt.restorer->warning(), HasSubstr("8192 KiB of its memory lost MADV_RANDOM"));
  must(attempt.commit());
  EXPECT_EQ(finish(hosted), "True True False\n");
}

// The frozen process has two anonymous mappings, and then two of one file.
Result<Warnings> compare_with(const std::string& from, const std::string& to,
                              const std::vector<std::string>& accepted = {}) {
  const auto mapping = [](Address start, std::optional<FileIndex> file, const char* flags) {
    return Mapping{.range = {start, 0x2000},
                   .protection = PROT_READ,
                   .file = file,
                   .offset = start - 0x5000,
                   .vm_flags = flags};
  };
  const Layout frozen{{mapping(0x1000, {}, "rd ac "), mapping(0x3000, {}, "rd sd "),
                       mapping(0x5000, 0, "rd mr "), mapping(0x7000, 0, "rd sl ")}};
  std::string smaps =
      "1000-5000 r--p 0000 00:00 0\nVmFlags: rd \n"
      "5000-7000 r--p 0000 08:01 12 /data\nVmFlags: rd mr \n"
      "7000-9000 r--p 2000 08:01 12 /data\nVmFlags: rd sl \n";
  smaps.replace(smaps.find(from), from.size(), to);
  return compare_mappings(frozen, smaps, {}, AcceptedLosses{accepted});
}

TEST(CompareMappings, AllowsWhatIsOnTheList) {
  EXPECT_EQ(must(compare_with("", "")), Warnings());
  EXPECT_EQ(must(compare_with("rd mr", "rd mr me nr")), Warnings());
  EXPECT_EQ(must(compare_with("rd sl", "rd", {"mseal"})), Warnings());
}

TEST(CompareMappings, RefusesAllElse) {
  const std::vector<std::array<std::string, 3>> cases{
      {"1000-5000", "1000-4000", "0x4000 would differ at the destination: it is missing"},
      {"7000-9000", "7000-a000", "0x9000 would differ at the destination: the source has none"},
      {"1000-", "1000-2000 r--p 0 00:00 0\nVmFlags: rd \n2000-", "it is split at 0x2000"},
      {"5000-7000 r--p", "5000-7000 r-xp", "its protection is r-xp"},
      {"00:00 0", "08:01 13 /other", "it maps '/other'"},
      {"0000 08:01 12 /data", "0000 00:00 0", "it maps ''"},
      {"2000 08:01", "3000 08:01", "from offset 12288"},
      {"2000 08:01 12", "2000 08:01 13", "0x7000 would differ"},
      {"rd mr", "rd mr mw", "gained the right to be made writable"},
      {"rd sl", "rd", "lost the seal of mseal"},
      {"rd mr", "rd mr zz", "unknown flag 'zz'"}};
  for (const auto& [from, to, reason] : cases)
    EXPECT_THAT(error_of(compare_with(from, to)), HasSubstr(reason));
}

TEST(InspectMappings, RefusesAnUnknownFlagAndAProtectionKey) {
  std::set<Inode> replacements;
  FileTable files(getpid(), "/scratch", replacements);
  const auto inspector = [&](const std::string& fields) {
    const std::string smaps = "1000-2000 r--p 0 00:00 0\n" + fields;
    return error_of(inspect_mappings(getpid(), smaps, files, {}));
  };
  EXPECT_THAT(inspector("VmFlags: rd zz mr \n"), HasSubstr("'zz'"));
  EXPECT_THAT(inspector("ProtectionKey: 1\nVmFlags: rd \n"), HasSubstr("pkey_mprotect"));
}

}  // namespace
}  // namespace ferry::image
