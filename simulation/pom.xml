<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.ridethrough</groupId>
    <artifactId>ridethrough</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>ridethrough-simulation</artifactId>
  <description>Deterministic simulation of the production state machines.</description>

  <dependencies>
    <dependency>
      <groupId>dev.ridethrough</groupId>
      <artifactId>ridethrough-broker</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.ridethrough</groupId>
      <artifactId>ridethrough-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.ridethrough</groupId>
      <artifactId>ridethrough-sql</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
      <version>${picocli.version}</version>
    </dependency>
  </dependencies>
</project>
