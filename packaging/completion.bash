# Bash completion for ferry. make_manuals.py fills in the tables.
declare -gA _ferry_options=(@OPTIONS@
)
# What follows an option: its value's name, or its choices.
declare -gA _ferry_values=(@VALUES@
)

# The values of one key in the contact files, which costs no call to any agent.
_ferry_contacts() {
  grep -sho "\"$1\":\"[[:alnum:]._:+-]*\"" "${FERRY_HOME:-$HOME/.ferry}"/jobs/*.json | cut -d'"' -f4
}

# Where nothing is offered, bash offers file names.
_ferry() {
  local word=$2 command=${COMP_WORDS[1]} words=
  local value=${_ferry_values["$command $3"]-}
  if ((COMP_CWORD == 1)); then
    words="${!_ferry_options[*]} --help --version"
  elif [[ $3 == --job ]]; then
    words=$(_ferry_contacts job)
  elif [[ $value == *'|'* ]]; then
    words=${value//|/ }
  elif [[ -z $value && $word == -* ]]; then
    words=${_ferry_options[$command]-}
  elif [[ $value == NODE* || ( -z $value && $command =~ drain|roll|replace ) ]]; then
    words=$(_ferry_contacts name)
  fi
  mapfile -t COMPREPLY < <(compgen -W "$words" -- "$word")
}
complete -o default -F _ferry ferry
