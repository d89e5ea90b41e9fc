#include "cli/mpi/program_check.h"

#include <fcntl.h>
#include <sys/xattr.h>

#include <filesystem>

#include "base/installation.h"
#include "base/restart.h"
#include "base/text.h"
#include "base/timeouts/program_check.h"
#include "cli/mpi/environment.h"
#include "cli/mpi/static_linking.h"
#include "image/keeper/static_programs.h"
#include "net/run_program.h"

namespace ferry::cli::mpi {
namespace {

constexpr std::string_view probe_mark = "ferry-probe: ";

Result<std::string> path_of_checked(const std::string& name) {
  protocol::Part here;
  here.environment = own_environment();
  here.working_directory = std::filesystem::current_path();
  if (const auto found = find_program(here, name)) return *found;
  if (std::error_code error; std::filesystem::is_regular_file(name, error))
    return std::filesystem::absolute(name).string();
  return fail("there is no such program");
}

bool is_library(const std::filesystem::path& path) {
  return path.extension() == ".so" || path.filename().native().find(".so.") != std::string::npos;
}

// Any other program would ignore the probe, and run.
Result<> check_takes_probe(const std::string& path, std::string_view contents) {
  if (!contents.starts_with(ELFMAG) || contents.size() <= EI_CLASS ||
      contents[EI_CLASS] != ELFCLASS64)
    return fail(
        "is a script, or no 64-bit program; name the program or the library that calls MPI");
  if (is_library(path)) return {};
  if (has_mpi_linked_in(as_bytes(contents)))
    return fail(
        "has its MPI linked in statically; link it to the shared library (see "
        "docs/reference/mpi.md)");
  const Fd file = FERRY_TRY(open_file(path, O_RDONLY));
  if (!image::keeper::find_segment(file.get(),
                                   [](const Elf64_Phdr& each) { return each.p_type == PT_INTERP; }))
    return fail("is linked statically, so it loads no MPI that ferry could reach");
  struct stat status{};
  if (fstat(file.get(), &status) != 0 || (status.st_mode & (S_ISUID | S_ISGID)) != 0 ||
      fgetxattr(file.get(), "security.capability", nullptr, 0) >= 0)
    return fail(
        "is set-ID or has capabilities, so ferry's library cannot be preloaded; remove them");
  return {};
}

Result<std::string> run_probe(const std::string& path) {
  constexpr const char* for_program = R"(LD_PRELOAD="$1:$LD_PRELOAD" exec "$2")";
  // A module may need its interpreter, so only its MPI is loaded.
  constexpr const char* for_library =
      R"(mpi=$({ echo "$2"; LD_PRELOAD= ldd "$2"; } | grep -o '/[^ ]*/libmpi[^/ ]*' | tr '\n' :); )"
      R"(LD_PRELOAD="$1:$LD_PRELOAD:$mpi" exec true)";
  const char* const script = is_library(path) ? for_library : for_program;
  net::Loop loop;
  Result<std::string> output;
  const net::Pending job =
      net::run_program(loop,
                       {own_executable(), "run", "--local", "1", "--spares", "0", "-n", "2",
                        "--timeout", fmt::format("{:g}", to_seconds(timeouts::program_check)),
                        "/bin/sh", "-c", script, "sh", installed_file("libferry-probe.so"), path},
                       [&](Result<std::string> outcome) {
                         output = std::move(outcome);
                         loop.stop();
                       });
  loop.run();
  return output;
}

std::string in_one_line(std::string_view text) {
  std::vector<std::string> lines;
  for (const std::string_view line : split(text, "\n")) {
    std::string tidy = fmt::format("{}", fmt::join(split(line, " \t"), " "));
    if (std::ranges::count(lines, tidy) == 0) lines.push_back(std::move(tidy));
  }
  return fmt::format("{}", fmt::join(lines, " "));
}

// Returns what the MPI calls itself.
Result<std::string> start_mpi_of(const std::string& path, std::string_view contents) {
  FERRY_TRY(check_takes_probe(path, contents));
  const Result<std::string> output = run_probe(path);
  if (!output) return fail("cannot start its MPI: {}", in_one_line(output.error().message));
  const std::size_t mark = output->find(probe_mark);
  if (mark == output->npos)
    return fail("has ended before its MPI started: {}", in_one_line(*output));
  const std::string rest = output->substr(mark + probe_mark.size());
  const std::string version = in_one_line(rest.substr(0, rest.find_first_of(",\n")));
  if (version.empty())
    return fail(
        "is not linked with an MPI; if it loads one later, as Python does, name that module's "
        "file");
  return "runs with " + version;
}

// Fortran's names are in lower case, and have a suffix.
std::vector<std::string_view> refused_calls_in(ByteView file) {
  std::vector<std::string_view> calls = imports_of(file);
  std::erase_if(calls, [](std::string_view call) {
    constexpr std::array refused{"MPI_Comm_spawn", "MPI_Comm_accept",        "MPI_Comm_connect",
                                 "MPI_Comm_join",  "MPIX_Win_create_notify", "shmem_init",
                                 "start_pes"};
    return std::ranges::none_of(refused, [&](std::string_view name) {
      return std::ranges::equal(call.substr(0, name.size()), name, [](char one, char other) {
        return std::tolower(one) == std::tolower(other);
      });
    });
  });
  std::ranges::sort(calls);
  calls.erase(std::ranges::unique(calls).begin(), calls.end());
  return calls;
}

}  // namespace

std::vector<image::Finding> check_program(const std::string& name) {
  const auto finding = [&](bool ok, const std::string& text, bool required = true) {
    return image::Finding{program_subject, ok, fmt::format("{}: {}", name, text), required};
  };
  const Result<std::string> path = path_of_checked(name);
  const Result<std::string> contents =
      path.and_then([](const std::string& found) { return read_file(found); });
  if (!contents) return {finding(false, contents.error().message)};
  const Result<std::string> started = start_mpi_of(*path, *contents);
  std::vector findings{finding(started.has_value(), started ? *started : started.error().message)};
  if (const auto calls = refused_calls_in(as_bytes(*contents)); !calls.empty())
    findings.push_back(
        finding(false,
                fmt::format("the job stops if it calls {} (see docs/reference/mpi.md)",
                            fmt::join(calls, " or ")),
                false));
  return findings;
}

}  // namespace ferry::cli::mpi
