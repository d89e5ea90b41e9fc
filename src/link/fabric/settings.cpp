#include "link/fabric/settings.h"

#include <unistd.h>

#include <algorithm>
#include <array>

#include "base/text.h"
#include "protocol/mpi_variables.h"
#include "protocol/submitted_job.h"

namespace ferry::link::fabric {
namespace {

namespace fs = std::filesystem;
using Row = std::pair<std::string_view, std::string_view>;

// Each with the kernel's driver for its card.
constexpr std::array<Row, 3> card_providers{
    {{"cxi", "class/cxi_user"}, {"efa", "bus/pci/drivers/efa"}, {"opx", "bus/pci/drivers/hfi1"}}};

constexpr std::array<Row, 7> unsafe_providers{{
    {"psm3", "it aborts the process when a peer has moved"},
    {"psm2", "it aborts the process when a peer has moved; Omni-Path also has opx"},
    {"psm", "it aborts the process when a peer has moved"},
    {"shm", "it does not leave the node, and its files keep a rank from moving"},
    {"sm2", "it does not leave the node, and its files keep a rank from moving"},
    {"sockets", "it runs threads of its own; tcp does not"},
    {"verbs", "it never closes its devices; --link rdma serves the same cards"},
}};

// No variable of the job changes these.
constexpr std::array<Row, 9> fixed_variables{{
    {"FI_MR_CACHE_MONITOR", "disabled"},  // it would patch the C library, or start a thread
    {"FI_MR_CACHE_MAX_COUNT", "0"},
    {"FI_HMEM", "system"},  // it would open the node's GPUs
    {"FI_EFA_ENABLE_SHM_TRANSFER", "0"},
    {"FI_EFA_FORK_SAFE", "1"},  // it would abort a program that forks
    {"FI_EFA_USE_HUGE_PAGE", "0"},
    {"FI_CXI_DISABLE_CQ_HUGETLB", "1"},
    {"FI_CXI_DISABLE_EQ_HUGETLB", "1"},
    {"FI_OFI_RXM_MSG_RX_SIZE", "128"},  // its 4,096 buffers would add 64 MiB to each move
}};

// A driver's directory has an entry for each card: its PCI address, or its number.
bool has_card(const fs::path& directory) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); !error && entry != end(entry);
       entry.increment(error)) {
    if (entry->path().filename().native().find_first_of("0123456789") != std::string::npos)
      return true;
  }
  return false;
}

Result<std::string> provider_of_card(const fs::path& sysfs) {
  for (const auto& [provider, directory] : card_providers) {
    if (has_card(sysfs / directory)) return std::string(provider);
  }
  return tl::unexpected(Error{
      fmt::format("the node has no card of Slingshot, EFA or Omni-Path, and {} names no provider",
                  provider_variable),
      ENODEV});
}

Result<> check_provider(const Settings& settings, bool is_required) {
  const std::string core = settings.core_provider();
  for (const auto& [provider, reason] : unsafe_providers) {
    if (strcasecmp(core.c_str(), std::string(provider).c_str()) == 0)
      return fail("ferry does not use the provider {}, since {}", provider, reason);
  }
  // libfabric would read these as a list, or as all providers but one.
  if (settings.provider.find_first_of("^,") != std::string::npos || core.starts_with("ofi_"))
    return fail("{} must name one provider, such as cxi or 'tcp;ofi_rxm', not '{}'",
                provider_variable, settings.provider);
  // udp is not among these, since one stray datagram crashes its layer ofi_rxd.
  if (is_required || core == "tcp" || std::ranges::count(card_providers, core, &Row::first) > 0)
    return {};
  return fail("the provider {} is not known to be safe, so only --link fabric takes it", core);
}

// The loader would answer with the libfabric that the MPI library has brought.
Result<fs::path> find_library(const FindVariable& find_variable) {
  if (const char* const named = find_variable("FERRY_FABRIC_LIBRARY"); named && *named != 0) {
    if (access(named, R_OK) == 0) return fs::absolute(named);
    return fail_errno("cannot read FERRY_FABRIC_LIBRARY={}", named);
  }
  const std::string directories = fmt::format(
      "{}:/opt/amazon/efa/lib64:/opt/amazon/efa/lib:/usr/local/lib:/usr/lib64:"
      "/usr/lib/x86_64-linux-gnu",
      find_variable("LD_LIBRARY_PATH") ?: "");
  for (const fs::path directory : split(directories, ":")) {
    fs::path library = directory / "libfabric.so.1";
    if (directory.is_absolute() && access(library.c_str(), R_OK) == 0) return library;
  }
  return fail(
      "the node has no libfabric.so.1; install it, or give its path in FERRY_FABRIC_LIBRARY");
}

}  // namespace

std::optional<std::string> Settings::variable(const char* name) const {
  const std::string_view key = name;
  const auto fixed = std::ranges::find(fixed_variables, key, &Row::first);
  if (fixed != fixed_variables.end()) return std::string(fixed->second);
  if (key == "FI_PROVIDER") return core_provider();
  if (key == "I_MPI_OFI_PROVIDER") return std::nullopt;
  // In a rank, this variable leads the MPI library to ferry's own provider.
  const bool is_replaced =
      key == "FI_PROVIDER_PATH" &&
      std::string_view(find_variable("FI_PROVIDER") ?: "") == protocol::provider_name;
  const char* const value = find_variable(
      is_replaced ? (protocol::former_value_prefix + std::string(key)).c_str() : name);
  return value != nullptr ? std::optional<std::string>(value) : std::nullopt;
}

Result<Settings> choose_settings(FindVariable find_variable, bool is_required,
                                 const fs::path& sysfs) {
  Settings settings{.provider = find_variable(provider_variable) ?: ""};
  if (settings.provider.empty()) settings.provider = FERRY_TRY(provider_of_card(sysfs));
  FERRY_TRY(check_provider(settings, is_required));
  settings.library = FERRY_TRY(find_library(find_variable));
  settings.find_variable = std::move(find_variable);
  return settings;
}

}  // namespace ferry::link::fabric
