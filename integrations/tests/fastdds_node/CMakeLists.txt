cmake_minimum_required(VERSION 3.21)
project(fastdds_node LANGUAGES CXX)

add_custom_command(
  OUTPUT messages.cxx messagesPubSubTypes.cxx
  COMMAND fastddsgen -replace -ppDisable -d . "${CMAKE_CURRENT_SOURCE_DIR}/messages.idl"
  DEPENDS messages.idl)

add_executable(fastdds_node node.cpp messages.cxx messagesPubSubTypes.cxx)
set_source_files_properties(node.cpp PROPERTIES COMPILE_OPTIONS "-Wall;-Wextra;-Werror")
target_compile_features(fastdds_node PRIVATE cxx_std_17)
target_include_directories(fastdds_node SYSTEM PRIVATE "${CMAKE_CURRENT_BINARY_DIR}")
target_link_libraries(fastdds_node PRIVATE fastrtps fastcdr)
