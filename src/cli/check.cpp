// ferry check: can this host run and move ranks? If not, what to change.
#include <unistd.h>

#include <algorithm>

#include "base/installation.h"
#include "base/json.h"
#include "cli/mpi/program_check.h"
#include "cli/subcommands.h"
#include "image/self_check.h"
#include "link/fabric/device.h"
#include "link/rdma/loopback.h"
#include "link/rdma/verbs.h"

namespace ferry::cli {
namespace {

using image::Finding;

struct CheckArguments {
  std::string job;
  std::vector<std::string> programs;
  bool json = false;
};

Finding check_installation() {
  for (const char* part : {"libferry.so", "libferry-cpuid.so", "ferry-keeper"}) {
    const std::string path = installed_file(part);
    if (access(path.c_str(), R_OK) == 0) continue;
    return {"ferry", false,
            fmt::format("cannot read {}; install ferry's lib directory beside its bin", path)};
  }
  return {"ferry", true, fmt::format("{} in {}", FERRY_VERSION, installed_file(""))};
}

// Jobs run without RDMA, so no failure here is fatal.
Finding check_rdma() {
  using namespace link::rdma;
  const Result<std::string> port = run_loopback(make_verbs_driver(read_settings(std::getenv)));
  if (!port && port.error().error_number == ENODEV)
    return {"rdma", true, "no device, so links between nodes are TCP"};
  if (!port) return {"rdma", false, port.error().message, false};
  const std::string passed = fmt::format("{} carried {} MiB each way in a loopback link", *port,
                                         loopback_bytes / mebibyte);
  const Result<> limit = check_pinning_limit();
  if (limit) return {"rdma", true, passed};
  return {"rdma", false, fmt::format("{}, but {}", passed, limit.error().message), false};
}

// Nothing, on a node that has no such card and names no provider.
std::optional<Finding> check_fabric() {
  using namespace link::rdma;
  const Result<std::string> provider =
      run_loopback(link::fabric::choose_driver("fabric", std::getenv));
  if (!provider && provider.error().error_number == ENODEV) return std::nullopt;
  if (!provider) return Finding{"fabric", false, provider.error().message, false};
  return Finding{"fabric", true,
                 fmt::format("{} carried {} MiB each way in a loopback link; --link fabric uses it",
                             *provider, loopback_bytes / mebibyte)};
}

bool passes(const Finding& finding) {
  return finding.ok || !finding.required;
}

void print_json(bool ok, const std::vector<Finding>& findings) {
  Json report{{"ok", ok}, {"dirty_tracking", false}};
  for (const auto& [subject, passed, detail, required] : findings) {
    if (subject == image::dirty_tracking_subject) report["dirty_tracking"] = passed;
    report["checks"].push_back({{"name", subject}, {"ok", passed}, {"detail", detail}});
  }
  fmt::print("{}", to_line(report));
}

void print_table(bool ok, const std::vector<Finding>& findings) {
  for (const auto& [subject, passed, detail, required] : findings) {
    const char* failure = required ? "FAIL" : "WARN";
    fmt::print("{:<5}{:<12}{}\n", passed ? "ok" : failure, subject, detail);
  }
  const bool is_host_ok = std::ranges::all_of(findings, [](const Finding& each) {
    return passes(each) || each.subject == mpi::program_subject;
  });
  fmt::print("This host {} run and move ranks{}.\n", is_host_ok ? "can" : "cannot yet",
             is_host_ok && !ok ? ", but not those of each program" : "");
}

int run(const CheckArguments& options) {
  std::vector<Finding> findings = image::check_host();
  findings.insert(findings.begin(), check_installation());
  findings.push_back(check_rdma());
  if (const auto fabric = check_fabric()) findings.push_back(*fabric);
  for (const std::string& program : options.programs)
    std::ranges::move(mpi::check_program(program), std::back_inserter(findings));
  const bool ok = std::ranges::all_of(findings, passes);
  (options.json ? print_json : print_table)(ok, findings);
  return ok ? 0 : exit_failure;
}

}  // namespace

Action declare_check(Syntax& syntax) {
  const auto options = std::make_shared<CheckArguments>();
  syntax.operands(
      "PROGRAM", options->programs, Syntax::Need::optional,
      "Also start the MPI of each of these programs or libraries, without running them");
  syntax.option("--job", "NAME", options->job, "Ignored: the answer holds for every job");
  // A stable form for scripts; no gain in speed. Off, since people read the text. No journal entry.
  syntax.flag("--json", options->json, "Print the findings for scripts");
  return [options] { return run(*options); };
}

}  // namespace ferry::cli
