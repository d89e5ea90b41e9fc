#include "cli/launch_line/dialects.h"

#include <algorithm>
#include <filesystem>

#include "base/text.h"
#include "cli/keep/other_launchers.h"
#include "cli/launch_line/srun_stand_in.h"
#include "cli/launch_line/tables.h"
#include "scheduler/allocation.h"

namespace ferry::cli {
namespace {

namespace fs = std::filesystem;

bool is_beside(const fs::path& launcher, const char* name) {
  std::error_code error;
  return !launcher.empty() && fs::exists(launcher.parent_path() / name, error);
}

// The launcher that the line would have run, with its links resolved. Empty if there is none.
fs::path launcher_on_path() {
  const char* path = std::getenv("PATH");
  for (const fs::path directory : split(path != nullptr ? path : "", ":")) {
    for (const char* name : {"mpirun", "mpiexec"}) {
      std::error_code error;
      fs::path launcher = fs::canonical(directory / name, error);
      if (!error && !is_beside(launcher, "ferry-launcher")) return launcher;
    }
  }
  return {};
}

// All MPIs have both names, so only what stands behind or beside the command tells them apart.
Dialect dialect_of(const fs::path& launcher) {
  if (launcher.empty() || launcher.filename() == "orterun") return Dialect::open_mpi_4;
  if (launcher.filename() == "mpiexec.hydra") return Dialect::hydra;
  if (is_beside(launcher, "prterun") || is_beside(launcher, "ompi_info"))
    return Dialect::open_mpi_5;
  return Dialect::hydra;
}

Result<Dialect> choose_dialect(const LaunchLine& line) {
  if (line.emulated == "openmpi4") return Dialect::open_mpi_4;
  if (line.emulated == "openmpi5") return Dialect::open_mpi_5;
  if (line.emulated == "hydra" || line.emulated == "intel") return Dialect::hydra;
  if (!line.emulated.empty() && line.emulated != "auto") {
    return fail("--emulate {}: write openmpi4, openmpi5, hydra, intel or auto", line.emulated);
  }
  const Dialect on_path = dialect_of(launcher_on_path());
  const bool has_hydras = line.origins.contains(Origin::hydra);
  if (has_hydras == line.origins.contains(Origin::open_mpi)) return on_path;
  if (has_hydras) return Dialect::hydra;
  return on_path == Dialect::hydra ? Dialect::open_mpi_4 : on_path;
}

// Its mpirun takes the first part's -x for all parts, and puts a space after its labels.
void follow_open_mpi_5(RunOptions& job) {
  const std::vector<std::string>& first = job.parts.front().exports;
  job.exports.insert(job.exports.end(), first.begin(), first.end());
  if (job.label == protocol::LineLabel::open_mpi) job.label = protocol::LineLabel::open_mpi_5;
}

void follow_intel(RunOptions& job) {
  job.is_intel = true;
  const char* text = std::getenv("I_MPI_PERHOST");
  const auto per_host = parse_number<std::uint32_t>(text != nullptr ? text : "");
  if (per_host.value_or(0) == 0 || job.parts.front().is_machine_file) return;
  for (PartOptions& part : job.parts) {
    if (!part.mapping.ranks_per_node) part.mapping.ranks_per_node = per_host;
  }
}

Result<> settle_dialect(Spelling spelling, LaunchLine& line) {
  const bool is_srun = spelling == Spelling::getopt;
  if (is_srun) line.job.dialect = Dialect::srun;
  line.job.emulates = is_srun || !line.emulated.empty();
  if (line.job.dialect == Dialect::open_mpi_5) follow_open_mpi_5(line.job);
  if (!is_srun && follows_intel_mpi(line)) follow_intel(line.job);
  for (const auto entry :
       split(line.export_list, line.export_delimiter.empty() ? ";" : line.export_delimiter))
    line.job.exports.emplace_back(entry);
  read_remote_shell_variable(line);
  note_unread_variables(line);
  return is_srun ? complete_srun_line(line) : read_timeout_variable(line);
}

// What an option means depends on whose line it is, which only the whole line tells.
Result<> look_ahead(const OptionTable& table, const Syntax::ValueCount& own_options,
                    LaunchLine& line) {
  LaunchLine trial = line;
  trial.defaults.clear();
  FERRY_TRY(read_launch_line(table, Spelling::any_dashes, own_options, trial));
  line.job.dialect = FERRY_TRY(choose_dialect(trial));
  line.part_file_text = trial.part_file_text;
  if (line.job.dialect == Dialect::hydra) line.defaults.clear();
  return {};
}

// The line overrides a site file's option under any of its names, and a file's nodes with its own.
void choose_settings(const OptionTable& table, Spelling spelling,
                     const Syntax::ValueCount& own_options, std::span<const Setting> settings,
                     LaunchLine& line) {
  if (settings.empty()) return;
  LaunchLine trial = line;
  trial.defaults.clear();
  if (!read_launch_line(table, spelling, own_options, trial)) return;
  line.part_file_text = trial.part_file_text;
  const bool has_nodes = names_nodes(trial) || scheduler::in_allocation() ||
                         std::ranges::count(trial.own_words, "--local") > 0 ||
                         std::ranges::any_of(trial.own_words, [](std::string_view word) {
                           return word.starts_with("--local=");
                         });
  for (const Setting& setting : settings) {
    const auto is_named = [&](std::string_view names) {
      return std::ranges::count(split(names, ","), setting.option) > 0;
    };
    const bool is_for_nodes = is_named("--host,--hosts,--hostfile,--machinefile,--nodelist");
    if (std::ranges::none_of(trial.named, is_named) && !(is_for_nodes && has_nodes))
      line.settings.push_back(setting);
  }
}

Result<> read_words(const OptionTable& table, Spelling spelling,
                    const Syntax::ValueCount& own_options, LaunchLine& line) {
  if (spelling == Spelling::any_dashes) FERRY_TRY(look_ahead(table, own_options, line));
  FERRY_TRY(read_launch_line(table, spelling, own_options, line));
  return settle_dialect(spelling, line);
}

// The switches in these tables are those of mpirun and srun. They let a launch line stay as it is;
// no gain in speed was measured. Each is off where its launcher has it off: turn it on as one would
// there. See journal/launch-lines.md.
void declare(Syntax& syntax, LaunchLine& line, const OptionTable& table, Spelling spelling,
             const std::vector<std::string>& defaults) {
  for (const LauncherOption& option : table) {
    if (option.help != nullptr) syntax.describe(option.names, option.values, option.help);
    for (const std::string_view name : split(option.names, ",")) syntax.add_filtered(name);
  }
  syntax.filter(
      [=, &line, &syntax](Syntax::Words words, const auto& own_options) -> Result<Syntax::Words> {
        line.defaults = defaults;
        if (spelling == Spelling::getopt) begin_stand_in(line, words);
        line.unread.assign(words.begin(), words.end());
        choose_settings(table, spelling, own_options, syntax.filtered_settings(), line);
        const Result<> read = read_words(table, spelling, own_options, line);
        if (!line.stand_in.srun.empty()) check_line_of_stand_in(line, read);
        if (!read && words.size() > 2 && words[0] == "--emulate" && words[1] == "auto")
          leave_line_to_mpis_launcher(std::span(words).subspan(2), read.error().message);
        FERRY_TRY(read);
        return line.own_words;
      });
}

}  // namespace

bool names_nodes(const LaunchLine& line) {
  return !line.job.parts.front().host_lists.empty() || !line.job.parts.front().host_file.empty();
}

bool follows_intel_mpi(const LaunchLine& line) {
  if (choose_dialect(line) != Dialect::hydra || line.emulated == "hydra") return false;
  return line.emulated == "intel" || is_beside(launcher_on_path(), "impi_info");
}

void declare_mpirun_options(Syntax& syntax, LaunchLine& line) {
  declare(syntax, line, mpirun_options(), Spelling::any_dashes, mpirun_defaults());
}

void declare_srun_options(Syntax& syntax, LaunchLine& line) {
  declare(syntax, line, srun_options(), Spelling::getopt, srun_defaults());
}

}  // namespace ferry::cli
