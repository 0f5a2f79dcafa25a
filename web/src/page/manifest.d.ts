declare module "*.webmanifest" {
  const manifest: { icons: { src: string }[] };
  export default manifest;
}
