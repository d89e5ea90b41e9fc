// libferry-cpuid.so, which --common-cpu puts in LD_AUDIT. The dynamic linker shows it each file
// that it loads, before any of the file's code runs, and it redirects the CPUID instructions there.
#include <dlfcn.h>
#include <link.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdlib>
#include <string>

#include "image/cpu/cpuid_report.h"
#include "image/cpu/known_features.h"
#include "image/cpuid/answers.h"
#include "image/cpuid/loader.h"
#include "image/cpuid/redirect.h"

namespace ferry::image {
namespace {

CpuidReport* report = nullptr;
bool hides_features = false;
bool is_starting = true;  // until the libraries that the program starts with are loaded

bool has_more_than(const char* limit) {
  const std::string list = std::string(",") + limit + ",";
  return std::ranges::any_of(known_features, [&](const KnownFeature& feature) {
    return x86_cpu_present(feature.index) &&
           list.find("," + std::string(feature.name) + ",") == list.npos;
  });
}

// The C library's name for one of Zydis's instruction sets.
std::string_view feature_of(std::string_view set) {
  constexpr std::array<std::pair<std::string_view, std::string_view>, 4> renamed{
      {{"SSE4", "SSE4_1"}, {"SSE42", "SSE4_2"}, {"AVX2GATHER", "AVX2"}, {"ADOX_ADCX", "ADX"}}};
  for (const auto& [name, feature] : renamed) {
    if (set == name) return feature;
  }
  for (const std::string_view width : {"_128", "_128N", "_256", "_512", "_KOP", "_SCALAR"}) {
    if (set.ends_with(width)) return set.substr(0, set.size() - width.size());
  }
  return set;
}

// What -march has built in asks no CPUID.
void report_built_in_features(ByteView code, const std::byte* unwind_table) {
  static_assert(known_features.size() <= 64);
  for (const std::string_view set : find_instruction_sets(code, unwind_table)) {
    const auto* const feature =
        std::ranges::find(known_features, feature_of(set), &KnownFeature::name);
    if (feature != known_features.end() && x86_cpu_present(feature->index))
      report->program_features |= std::uint64_t{1} << (feature - known_features.begin());
  }
}

bool start() {
  const char* const limit = std::getenv(cpu_limit_variable);
  if (limit == nullptr) return false;
  void* const memory =
      mmap(reinterpret_cast<void*>(cpuid_report_address), page_bytes, PROT_READ | PROT_WRITE,
           MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
  if (memory == MAP_FAILED) return false;
  report = new (memory) CpuidReport{.mark = c_library_keeps_to(limit) ? CpuidReport::valid : 0};
  hides_features = has_more_than(limit);
  record_cpuid_answers(limit);
  return true;
}

const Elf64_Ehdr* header_of_file_at(const void* address) {
  Dl_info file{};
  return dladdr(address, &file) != 0 ? static_cast<const Elf64_Ehdr*>(file.dli_fbase) : nullptr;
}

std::span<const Elf64_Phdr> segments_of(const Elf64_Ehdr& header) {
  const auto* const table = reinterpret_cast<const std::byte*>(&header) + header.e_phoff;
  return {reinterpret_cast<const Elf64_Phdr*>(table), header.e_phnum};
}

std::span<const Elf64_Rela> relocations_of(const link_map& file, Elf64_Sxword table,
                                           Elf64_Sxword size) {
  const auto value_of = [&](Elf64_Sxword tag) -> Elf64_Xword {
    const Elf64_Dyn* entry = file.l_ld;
    while (entry->d_tag != DT_NULL && entry->d_tag != tag) ++entry;
    return entry->d_tag == tag ? entry->d_un.d_val : 0;
  };
  Elf64_Addr address = value_of(table);
  if (address != 0 && address < file.l_addr) address += file.l_addr;
  return {reinterpret_cast<const Elf64_Rela*>(address), value_of(size) / sizeof(Elf64_Rela)};
}

// The file has the loader choose among its functions, as by GCC's target_clones.
bool has_indirect_functions(const link_map& file) {
  const auto has_relocation = [&](Elf64_Sxword table, Elf64_Sxword size) {
    return std::ranges::any_of(relocations_of(file, table, size), [](const Elf64_Rela& entry) {
      return ELF64_R_TYPE(entry.r_info) == R_X86_64_IRELATIVE;
    });
  };
  return has_relocation(DT_RELA, DT_RELASZ) || has_relocation(DT_JMPREL, DT_PLTRELSZ);
}

// The system's libraries run on all its CPUs. So does one that chooses its code by the CPU.
bool may_be_built_for_this_cpu(const link_map& file) {
  const std::string_view path = file.l_name;
  const bool is_vdso = path.find('/') == path.npos;
  return !is_vdso && !path.starts_with("/lib") && !path.starts_with("/usr/lib") &&
         !has_indirect_functions(file);
}

// Counts the CPUID instructions in `sites_found`.
bool mask_segment(ByteView code, const std::byte* unwind_table, Elf64_Word flags,
                  const MappedFile& mapped, std::size_t& sites_found) {
  if ((flags & PF_R) == 0) return false;
  bool complete = true;
  std::vector<Site> sites;
  for (const Function& function : find_candidates(code, unwind_table)) {
    const auto found = find_sites(function, mapped);
    complete = complete && found;
    if (found) sites.insert(sites.end(), found->begin(), found->end());
  }
  sites_found = sites.size();
  return redirect(sites, PROT_READ | PROT_EXEC | ((flags & PF_W) != 0 ? PROT_WRITE : 0)) &&
         complete;
}

bool mask_file(const link_map& file) {
  const Elf64_Ehdr* const header = header_of_file_at(file.l_ld);
  if (header == nullptr) return false;
  const bool is_linker = header == header_of_file_at(&_r_debug);
  const auto segments = segments_of(*header);
  const auto locals = std::ranges::find(segments, PT_TLS, &Elf64_Phdr::p_type);
  if (is_starting && locals != segments.end() && *file.l_name != '\0')
    make_room_for_thread_locals(locals->p_memsz + locals->p_align);
  const auto start_of = [&](const Elf64_Phdr& segment) {
    return reinterpret_cast<const std::byte*>(file.l_addr + segment.p_vaddr);
  };
  const auto unwind = std::ranges::find(segments, PT_GNU_EH_FRAME, &Elf64_Phdr::p_type);
  const std::byte* const unwind_table = unwind != segments.end() ? start_of(*unwind) : nullptr;
  MappedFile mapped{.bias = file.l_addr, .relocations = relocations_of(file, DT_RELA, DT_RELASZ)};
  for (const Elf64_Phdr& segment : segments) {
    if (segment.p_type == PT_LOAD && (segment.p_flags & PF_R) != 0)
      mapped.segments.emplace_back(start_of(segment), segment.p_filesz);
  }
  return std::ranges::all_of(segments, [&](const Elf64_Phdr& segment) {
    if (segment.p_type != PT_LOAD || (segment.p_flags & PF_X) == 0) return true;
    const ByteView code(start_of(segment), segment.p_filesz);
    // The dynamic linker has already run CPUID, and GLIBC_TUNABLES limits it.
    if (is_linker) return !is_starting || limit_saved_registers(code);
    std::size_t sites = 0;
    const bool is_masked = mask_segment(code, unwind_table, segment.p_flags, mapped, sites);
    if (hides_features && (segment.p_flags & PF_R) != 0 &&
        (*file.l_name == '\0' || (may_be_built_for_this_cpu(file) &&
                                  (sites == 0 || is_compiled_for_avx(code, unwind_table)))))
      report_built_in_features(code, unwind_table);
    return is_masked;
  });
}

void report_unmasked(std::string_view path) {
  auto& name = report->unmasked_file;
  if (name[0] == '\0') (path.empty() ? "the program" : path).copy(name.data(), name.size());
}

}  // namespace
}  // namespace ferry::image

#pragma GCC visibility push(default)

// 0 makes the dynamic linker go on without this library.
unsigned la_version(unsigned version) {
  return ferry::image::start() ? std::min<unsigned>(version, LAV_CURRENT) : 0;
}

unsigned la_objopen(link_map* file, Lmid_t /*space*/, uintptr_t* /*cookie*/) {
  if (!ferry::image::mask_file(*file)) ferry::image::report_unmasked(file->l_name);
  return 0;
}

void la_activity(uintptr_t* /*cookie*/, unsigned activity) {
  if (activity == LA_ACT_CONSISTENT) ferry::image::is_starting = false;
}

#pragma GCC visibility pop
