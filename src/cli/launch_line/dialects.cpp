#include "cli/launch_line/dialects.h"

#include <filesystem>

#include "base/text.h"
#include "cli/launch_line/tables.h"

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

// The switches in these tables are those of mpirun and srun. They let a launch line stay as it is;
// no gain in speed was measured. Each is off where its launcher has it off: turn it on as one would
// there. See journal/launch-lines.md.
void declare(Syntax& syntax, LaunchLine& line, const OptionTable& table, Spelling spelling,
             const std::vector<std::string>& defaults) {
  for (const LauncherOption& option : table) {
    if (option.help != nullptr) syntax.describe(option.names, option.values, option.help);
  }
  syntax.filter([=, &line](Syntax::Words words, const auto& own_options) -> Result<Syntax::Words> {
    line.defaults = defaults;
    line.unread.assign(words.begin(), words.end());
    if (spelling == Spelling::any_dashes) FERRY_TRY(look_ahead(table, own_options, line));
    FERRY_TRY(read_launch_line(table, spelling, own_options, line));
    FERRY_TRY(settle_dialect(spelling, line));
    return line.own_words;
  });
}

}  // namespace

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
