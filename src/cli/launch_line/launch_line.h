// Reads the words of a launch line by a table of another launcher's options.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "cli/command_line.h"
#include "cli/launch/run_options.h"

namespace ferry::cli {

// Which launcher has an option. One that only one has tells whose line it is.
enum class Origin : std::uint8_t { shared, open_mpi, hydra };

struct StepFiles {
  std::string output;  // empty for the launcher's own stream
  std::string error;
  bool appends = false;
};

struct SrunStandIn {
  std::string srun;  // Slurm's own; empty unless this command stands in for it
  std::vector<std::string> words;
  std::string refusal;  // the first that the line has met
  bool is_exact = false;
  bool is_for_other_job = false;
  bool overlaps = false;
  bool has_no_mpi = false;
  bool has_input_for_rank_0 = false;  // and for no other
  bool has_input_for_all = false;
};

struct LaunchLine {
  RunOptions job;
  StepFiles files;
  SrunStandIn stand_in;
  std::set<std::string> named;    // the launcher's options that were read, as the table has them
  std::vector<Setting> settings;  // of the site files, for those that the line does not name
  std::vector<std::string> own_words;                    // for ferry's own options
  std::map<std::string, std::set<std::string>> ignored;  // the options for each reason
  std::set<Origin> origins;
  std::string emulated;
  std::string part_file;                      // of --app
  std::optional<std::string> part_file_text;  // that file may be a pipe, so it is read once
  bool has_slash_comments = false;            // in that file
  std::string export_list;                    // of mca_base_env_list
  std::string export_delimiter;
  bool shows_map = false;
  std::uint64_t time_limit_seconds = 0;  // of srun's last --time; 0 is none
  std::vector<std::string> defaults;     // the options that variables stand for
  std::deque<std::string> unread;
  PartOptions new_part;  // what each later part begins as

  PartOptions& part() { return job.parts.back(); }
  MappingOptions& mapping() { return part().mapping; }
  BindingOptions& binding() { return mapping().binding; }
};

struct Given {
  LaunchLine& line;
  std::string name;   // as the user wrote it
  std::string value;  // empty for a flag; two values are joined by '='
};

using Handler = std::function<Result<>(const Given&)>;

struct LauncherOption {
  const char* names;   // as in "-n,--np"
  const char* values;  // "", "N", "NAME VALUE", or "[N]" for one that may follow '='
  Handler handle;
  const char* help = nullptr;  // with this, --help lists it
  Origin origin = Origin::shared;
  bool may_be_empty = false;  // otherwise an empty value is taken for a variable that is not set
};

using OptionTable = std::vector<LauncherOption>;

// With any_dashes, as for mpirun, -np is --np. With getopt, as for srun, -ln4 is -l -n 4.
enum class Spelling : std::uint8_t { any_dashes, getopt };

bool asks_only_for_text(const LaunchLine& line);  // such as --help

// Leaves the words for ferry's own options in the line.
Result<> read_launch_line(const OptionTable& table, Spelling spelling,
                          const Syntax::ValueCount& own_options, LaunchLine& line);

}  // namespace ferry::cli
