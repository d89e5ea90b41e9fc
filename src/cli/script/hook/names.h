// What the hook in a script's programs and the program `ferry` agree on.
#pragma once

namespace ferry::cli {

constexpr const char* hook_library = "libferry-script.so";
constexpr const char* stand_ins_variable = "FERRY_STAND_INS";  // packaging/script reads it too

// Of `ferry keep`. The real program and its arguments follow; for ssh, those begin with its name.
constexpr const char* broadcast_option = "--sbcast";
constexpr const char* login_option = "--ssh";

}  // namespace ferry::cli
