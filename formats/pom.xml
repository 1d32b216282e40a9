<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.ridethrough</groupId>
    <artifactId>ridethrough</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>ridethrough-formats</artifactId>
  <description>Parses CSV, JSON and Arrow input to columnar batches.</description>

  <dependencies>
    <dependency>
      <groupId>dev.ridethrough</groupId>
      <artifactId>ridethrough-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.apache.arrow</groupId>
      <artifactId>arrow-format</artifactId>
      <version>19.0.0</version>
    </dependency>
  </dependencies>
</project>
